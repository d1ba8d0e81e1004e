// Package highest finds the keys with the highest values of one feature, in a replica's runs and the logged rows after them.
// It only reads, and knows a key only by the hash that it is stored under.
package highest

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Key is one that has a value.
type Key struct {
	Hash   event.Hash
	Value  int64
	Newest int64 // the time of its newest event, for any feature of the group
}

// compare puts the highest first.
func compare(a, b Key) int {
	if a.Value != b.Value {
		return cmp.Compare(b.Value, a.Value)
	}
	return a.Hash.Compare(b.Hash)
}

// A Search reads one feature as of one time. It blocks, and is for one goroutine.
type Search struct {
	feature *feature.Feature
	asOf    int64

	runs        runs.Set
	scan        runs.Scan
	reader      *runs.Reader
	shape       *record.Shape
	keys, steps additions

	editor record.Editor
	values record.Values
	noEdit record.Edit
	room   [2][]byte // for a key's record, and a step's
}

// NewSearch works out what the tail adds to the job's runs, which must stay retained. asOf can't be before the job's horizon.
func NewSearch(f *feature.Feature, asOf int64, tail []*stream.Piece, job fold.Job) (*Search, error) {
	job.Rules = job.Rules.Only(f.Slot)
	s := &Search{feature: f, asOf: asOf, runs: job.Base.Runs, scan: job.Scan, shape: job.Rules.InSlot(f.Slot)}
	s.scan.Horizon, s.reader = asOf, s.runs.NewReader(job.Rules, asOf)
	added := fold.New(job)
	defer added.Free()
	for index, rows := range stream.Rows(tail...) {
		added.Add(index, rows)
	}
	return s, added.EachAddition(func(hash event.Hash, shape *record.Shape, addition []byte) error {
		switch {
		case len(addition) == 0:
		case shape.IsStep():
			s.steps.append(hash, addition)
		case !shape.IsMember():
			s.keys.append(hash, addition)
		}
		return nil
	})
}

// A Page is a stretch of the keys' order.
type Page struct {
	Keys []Key // highest first
	// Unranked counts the keys, on any page, whose value is unsure or needs more than 64 bits.
	Unranked int
}

// Page goes through every record, and returns so many keys with a value of at least some figure. They follow a key, unless that is nil.
// A count, sum or distinct of zero is left out, as that of every key without events is.
func (s *Search) Page(least int64, after *Key, size int) (page Page, _ error) {
	bit, kind, start := uint8(1)<<s.feature.Bit, s.feature.Kind, s.feature.WindowStart(s.asOf)
	isTotal := kind == feature.Count || kind == feature.Sum || kind == feature.Distinct
	var last *Key // of those that are kept, once they are enough
	cut := func() {
		if slices.SortFunc(page.Keys, compare); len(page.Keys) >= size {
			page.Keys, last = page.Keys[:size], new(page.Keys[size-1])
			least = last.Value
		}
	}
	err := s.eachRecord(func(hash event.Hash, stored []byte) error {
		if record.Newest(stored) < start { // as most are, if the group has a longer window too
			return nil
		} else if _, err := s.read(hash, stored, least); err != nil {
			return err
		}
		s.values.DoubtForgotten(s.shape)
		key := Key{hash, kind.Served(s.values.Numbers[s.feature.Bit], s.asOf), record.Newest(stored)}
		switch {
		case (s.values.Unsure|s.values.Overflow)&bit != 0:
			page.Unranked++
		case s.values.Empty&bit != 0, key.Value < least, key.Value == 0 && isTotal:
		case after != nil && compare(key, *after) <= 0, last != nil && compare(key, *last) > 0:
		default:
			if page.Keys = append(page.Keys, key); len(page.Keys) == 2*size {
				cut()
			}
		}
		return nil
	})
	cut()
	return page, err
}

// keysPerStep of the tail take about 100 µs.
const keysPerStep = 1024

// eachRecord visits the sum of the runs and the tail for each key.
func (s *Search) eachRecord(visit func(event.Hash, []byte) error) error {
	next := 0
	visitAdded := func(before *event.Hash) (err error) {
		for ; err == nil && next < len(s.keys.hashes) && (before == nil || s.keys.hashes[next].Less(*before)); next++ {
			if err = visit(s.keys.hashes[next], s.keys.record(next)); err == nil && next%keysPerStep == 0 {
				err = s.scan.Pace()
			}
		}
		return err
	}
	err := s.runs.EachRecord(&s.scan, runs.Keys, func(hash event.Hash, _ *record.Shape, stored []byte) error {
		if err := visitAdded(&hash); err != nil {
			return err
		}
		if next < len(s.keys.hashes) && s.keys.hashes[next] == hash {
			stored = s.sum(&s.room[0], stored, s.keys.record(next), s.shape)
			next++
		}
		return visit(hash, stored)
	})
	if err != nil {
		return err
	}
	return visitAdded(nil)
}

func (s *Search) sum(room *[]byte, stored, added []byte, shape *record.Shape) []byte {
	if added == nil {
		return stored
	}
	*room = s.editor.Merge((*room)[:0], stored, added, shape, s.asOf)
	return *room
}

// read sets the values, and returns the time of the feature's last reset, or zero. It may leave a count too high if that is below some figure.
func (s *Search) read(hash event.Hash, stored []byte, least int64) (reset int64, _ error) {
	f := s.feature
	s.editor.Read(&s.values, stored, s.shape, s.asOf, &s.noEdit)
	reset, cleared := s.values.LastReset(f, s.asOf)
	if !cleared || f.Kind == feature.Count && s.values.Numbers[f.Bit] < max(least, 1) { // which spares most keys a look-up
		return 0, nil
	}
	steps := s.shape.Members[f.Bit]
	stepKey := steps.StepKey(hash, reset)
	step, err := s.reader.Record(runs.Members, stepKey)
	if err != nil {
		return 0, err
	}
	step = s.sum(&s.room[1], step, s.steps.find(stepKey), steps)
	s.editor.ReadAfter(&s.values, record.Held{Record: stored}, record.Held{Record: step}, s.shape, f.Bit, reset, &s.noEdit)
	return reset, nil
}
