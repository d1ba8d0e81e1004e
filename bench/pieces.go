package main

import (
	"context"

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/results"
)

// pieces returns those that measure Velocity, by their names.
func (s *subject) pieces() map[string]func(context.Context) error {
	return map[string]func(context.Context) error{
		"touch": machine.TouchMemory, "ladder": s.ladder, "tail": s.tail,
		"cases": caseRunner{s}.cases, "age": caseRunner{s}.age,
		"death": saboteur{s}.death, "network": saboteur{s}.network,
		"overload": overloader{s}.overload, "priorities": overloader{s}.priorities,
		"import": bulkRunner{s}.imports, "erase": bulkRunner{s}.erase,
		"hot-key": hotKeyRunner{s}.hotKey, "cold": coldRunner{s}.cold,
	}
}

func (s *subject) ladder(ctx context.Context) error {
	return s.climb(ladderRates, func(rate int) (*results.Run, error) {
		t := s.newTrial(results.Ladder, rate)
		if err := s.prepare(ctx, t.setup, t.events()); err != nil {
			return nil, err
		}
		return s.load(ctx, t)
	})
}

func (s *subject) tail(ctx context.Context) error {
	t := s.newTrial("tail", s.peak)
	t.duration *= 10
	return s.measure(ctx, t)
}
