package main

import (
	"context"
	"fmt"
	"slices"

	"example.com/velocity/bench/internal/results"
)

const idleRate = 100

func (s *subject) ladder(ctx context.Context) error {
	return s.climb(ladderRates, func(rate int) (*results.Run, error) {
		t := s.newTrial(results.Ladder, rate)
		if err := s.prepare(ctx, t.events()); err != nil {
			return nil, err
		}
		return s.load(ctx, t)
	})
}

// cases measures the other ways in and the other kinds of request.
func (s *subject) cases(ctx context.Context) error {
	trials := []trial{
		s.newTrial("peak", s.peak),
		s.newTrial("reads", s.peak*5/4, "--reads=0.2"),
		s.newTrial("cold-reads", s.peak, fmt.Sprintf("--scenario=cold-reads=%d", s.machine.Scale(20_000)[0])),
		s.newTrial("strict", s.peak, "--strict"),
		s.newTrial("http", s.peak, "--via=http"),
		s.newTrial("http-batch", s.peak, "--via=http", "--batch=100"),
		s.newTrial("grpc", s.peak, "--via=grpc"),
		s.newTrial("grpc-stream", s.peak, "--via=grpc", "--batch=100"),
		s.newTrial("fresh-devices", s.peak, fmt.Sprintf("--scenario=fresh-devices=%d", s.machine.Scale(25_000)[0])),
		s.newTrial("wide-ip", s.peak, fmt.Sprintf("--scenario=wide-ip=%d", s.machine.Scale(17_000)[0])),
		s.newTrial("idle", idleRate),
	}
	for _, name := range s.Cases {
		if !slices.ContainsFunc(trials, func(t trial) bool { return t.name == name }) {
			return fmt.Errorf("there is no case %q; README.md lists them", name)
		}
	}
	for _, t := range trials {
		if len(s.Cases) > 0 && !slices.Contains(s.Cases, t.name) {
			continue
		}
		if err := s.measure(ctx, t); err != nil {
			return err
		}
	}
	return nil
}

func (s *subject) tail(ctx context.Context) error {
	t := s.newTrial("tail", s.peak)
	t.duration *= 10
	return s.measure(ctx, t)
}
