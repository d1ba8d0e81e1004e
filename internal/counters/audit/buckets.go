package audit

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/storage/vfs"
)

// A Bucket is one closed bucket of one feature and key.
type Bucket struct {
	Feature  string
	Key      []string // each field of the feature's key: an identifier's hash in hexadecimal, or a label
	Start    int64
	Value    int64 // for first_seen and last_seen, an event time
	Overflow bool  // the sum needs more than 64 bits, or a lifetime is in doubt. Value is then zero
}

// Buckets visits the exact runs' closed buckets that are still in their window, in no order. With nil for keys, it
// visits every key whose route is wanted. It blocks.
func Buckets(snapshot *counters.Snapshot, asOf, closeAfter int64, keys map[event.Hash]bool, wanted func(route event.Hash) bool,
	visit func(Bucket) error,
) error {
	if asOf < snapshot.Horizon {
		return ErrExpired
	}
	quarter := *snapshot
	quarter.Memory /= 4
	x := &export{scope: newScope(snapshot, asOf, closeAfter, shown), visit: visit, wanted: wanted, unclear: map[event.Hash][]string{}}
	x.sums = newRecount(newScope(&quarter, asOf, closeAfter, func(f *feature.Feature) bool { return shown(f) && f.Kind == feature.Sum && f.ResetOn == nil }))
	x.steps = x.Runs.Exact().NewReader(x.Rules, x.Horizon)
	defer x.sums.free()
	defer x.gathered.free()
	err := x.Runs.Exact().EachRecord(&x.Scan, runs.Keys, func(key event.Hash, shape *record.Shape, stored []byte) error {
		if keys != nil && !keys[key] {
			return nil
		}
		if x.gather(key, shape, stored); x.gathered.bytes+int64(cap(x.records)) < min(x.Memory*3/4, math.MaxUint32) {
			return nil
		}
		return x.flush()
	})
	if err == nil {
		err = x.flush()
	}
	if err == nil {
		err = x.visitZeroSums()
	}
	return err
}

// An export gathers as many records as fit in memory, finds their keys' texts in the log, and repeats.
//
// Records leave out a sum's bucket whose amounts add up to zero. A key that has a copy in a bucket which its record lacks
// is unclear, and a recount tells whether any such copy counts.
type export struct {
	*scope
	visit  func(Bucket) error
	wanted func(route event.Hash) bool
	reader bucketReader
	editor record.Editor
	steps  *runs.Reader

	gathered  table[gathered]
	keys      span // that has them all
	records   []byte
	unvisited int

	sums    *recount
	unclear map[event.Hash][]string // with their texts
}

// bytesPerUnclearKey is about what an unclear key takes.
const bytesPerUnclearKey = 160

type gathered struct {
	start     uint32 // in records
	unvisited bool   // it has buckets that are still to be visited
}

func (x *export) gather(key event.Hash, shape *record.Shape, stored []byte) {
	hasBuckets := len(x.reader.covered(x.scope, stored, shape)) > 0
	if hasBuckets {
		x.unvisited++
	} else if x.sums.groups[shape.Group.Slot].features == 0 {
		return
	}
	g, _ := x.gathered.take(partOf(key), key)
	if len(x.records) == 0 {
		x.keys.from = partOf(key)
	}
	*g, x.keys.to = gathered{uint32(len(x.records)), hasBuckets}, partOf(key)+1
	x.records = append(x.records, stored...)
}

func (x *export) flush() error {
	if len(x.records) == 0 {
		return nil
	}
	type touch struct {
		record.Change
		event *event.Event
	}
	var touches []touch
	err := x.eachRows(func(rows []event.Row) error {
		var lines prefetch.List
		touches = touches[:0]
		for i := range rows {
			for m := rows[i].Groups & x.slots; m != 0; m &= m - 1 {
				if shape, key := x.Rules.Key(m.First(), &rows[i].Event); shape != nil && x.keys.has(key) {
					x.gathered.prefetch(&lines, partOf(key), key)
					touches = append(touches, touch{record.Change{Shape: shape, Key: key}, &rows[i].Event})
				}
			}
		}
		lines.Issue()
		for i := range touches {
			if err := x.meet(&touches[i].Change, touches[i].event); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && x.unvisited > 0 {
		return fmt.Errorf("%d keys of the runs are not in the log: %w", x.unvisited, vfs.ErrDamaged)
	}
	x.gathered.free()
	x.records = nil
	if err == nil && int64(len(x.unclear))*bytesPerUnclearKey > x.Memory/8 {
		return x.visitZeroSums()
	}
	return err
}

// meet takes a logged event on one of its keys.
func (x *export) meet(c *record.Change, e *event.Event) error {
	g := x.gathered.find(partOf(c.Key), c.Key)
	if g == nil || !x.Rules.Describe(c, e) {
		return nil
	}
	group, stored := c.Shape.Group, c.Shape.Exact(x.records[g.start:])
	wanted := x.wanted(group.Route(e))
	if wanted && x.lacksSum(stored, c) {
		x.unclear[c.Key] = group.KeyText(e)
	}
	if !g.unvisited {
		return nil
	}
	g.unvisited, x.unvisited = false, x.unvisited-1
	if !wanted {
		return nil
	}
	text := group.KeyText(e)
	var doubted record.Values
	if c.Shape.Bounded != 0 {
		x.editor.Read(&doubted, stored, c.Shape, x.Horizon, new(record.Edit))
		doubted.DoubtForgotten(c.Shape)
	}
	for _, b := range x.reader.covered(x.scope, stored, c.Shape) {
		if b.Feature.ResetOn != nil || b.Feature.Clears != nil {
			continue
		}
		if b.Unsure || doubted.Unsure>>b.Feature.Bit&1 != 0 {
			b.Value, b.Overflow = 0, true
		}
		if err := x.visit(Bucket{b.Feature.Name, text, b.Start, b.Value, b.Overflow}); err != nil {
			return err
		}
	}
	return x.visitUncleared(c, stored, text)
}

// lacksSum reports whether a copy may be in a bucket that adds up to zero. Each of those has an amount that isn't positive.
func (x *export) lacksSum(stored []byte, c *record.Change) bool {
	for m := c.Features & x.sums.groups[c.Shape.Group.Slot].features; m != 0; m &= m - 1 {
		f := c.Shape.Group.Features[bits.TrailingZeros8(m)]
		if int64(c.Operands[f.Operand].Hi) > 0 || !x.covers(f, c.Time) {
			continue
		}
		if !slices.ContainsFunc(x.reader.covered(x.scope, stored, c.Shape), func(b record.Bucket) bool {
			return b.Feature == f && b.Start == f.BucketStart(c.Time)
		}) {
			return true
		}
	}
	return false
}

func (x *export) visitZeroSums() error {
	if len(x.unclear) == 0 {
		return nil
	}
	defer clear(x.unclear)
	buckets := &bucketLedger{wanted: func(key event.Hash) bool { return x.unclear[key] != nil }}
	buckets.settled = func(keys span) error {
		return buckets.each(keys, x.Pace, func(b recounted) error {
			if b.figure != (figure{}) {
				return nil
			}
			return x.visit(Bucket{Feature: b.feature(x.Rules.Defs).Name, Key: x.unclear[b.key], Start: b.start})
		})
	}
	return x.sums.run(buckets, nil)
}
