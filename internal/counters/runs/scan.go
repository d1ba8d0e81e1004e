package runs

import (
	"math"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A Scan is what a job needs to read whole runs.
type Scan struct {
	Priority host.Priority
	Rules    *record.Rules
	Horizon  int64
	// Pace is called between steps. An error ends the scan.
	Pace func() error
	// From is the least key that is visited.
	From event.Hash
	// Grain is that of a merge of exact runs. The recompute must be able to make a provisional one again just as it is.
	Grain int
}

// bytesPerStep of values take about 100 µs, with a key counted as bytesPerKey more.
const bytesPerStep, bytesPerKey = 64 << 10, 48

// each visits a table's keys in order, up to some high bits, with the cursors that are at each, oldest file first.
func (s Set) each(last uint64, scan *Scan, t Table, visit func(key event.Hash, at []*cursor) error) error {
	var open, at []*cursor
	for _, r := range s {
		file, err := r.folder.Paced(scan.Priority).Open(r.path())
		if err != nil {
			return r.folder.missing(err)
		}
		defer file.Close() // it is only read
		window := stepBuffers.Get().(*[stepSize]byte)
		defer stepBuffers.Put(window)
		c := &cursor{run: r, table: &r.tables[t], file: file, readAhead: stepSize, window: window[:0]}
		c.block = max(c.table.blocksUpTo(scan.From, r.placeOf(scan.From))-1, 0)
		open, at = append(open, c), append(at, c)
	}
	for unpaced := 0; ; {
		for _, c := range at {
			if more, err := c.next(); err != nil {
				return err
			} else if !more {
				open = slices.DeleteFunc(open, func(other *cursor) bool { return other == c })
			}
		}
		if len(open) == 0 {
			return nil
		}
		at = appendLeast(at[:0], open)
		if at[0].key.Hi > last {
			return nil
		} else if at[0].key.Less(scan.From) {
			continue
		}
		err := visit(at[0].key, at)
		for _, c := range at {
			unpaced += bytesPerKey + len(c.value)
		}
		if err == nil && unpaced >= bytesPerStep {
			unpaced, err = 0, scan.Pace()
		}
		if err != nil {
			return err
		}
	}
}

// appendLeast appends the cursors that are at the least key. Which those are is random, so it avoids branching on that.
func appendLeast(dst, cursors []*cursor) []*cursor {
	const placeBits = 16
	least, second := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for i, c := range cursors {
		marked := c.key.Hi>>placeBits<<placeBits | uint64(i)
		least, second = min(least, marked), min(second, max(least, marked))
	}
	if least>>placeBits != second>>placeBits {
		return append(dst, cursors[uint16(least)])
	}
	for _, c := range cursors {
		if len(dst) == 0 || c.key == dst[0].key {
			dst = append(dst, c)
		} else if c.key.Less(dst[0].key) {
			dst = append(dst[:0], c)
		}
	}
	return dst
}

// A Visitor takes the sum of a key's or a member's records, which is valid during the call. An error ends the scan.
type Visitor func(key event.Hash, shape *record.Shape, sum []byte) error

// EachRecord visits a table in the order of the keys. It blocks.
func (s Set) EachRecord(scan *Scan, t Table, visit Visitor) error {
	return s.EachRecordUpTo(math.MaxUint64, scan, t, visit)
}

// EachRecordUpTo is EachRecord for the keys up to some high bits. It goes through one slice's range after another.
func (s Set) EachRecordUpTo(last uint64, scan *Scan, t Table, visit Visitor) error {
	return s.eachSum(last, scan, t, func(key event.Hash, sum *adder) error {
		if sum.record == nil {
			return nil
		}
		return visit(key, sum.shape, sum.record)
	})
}

func (s Set) eachSum(last uint64, scan *Scan, t Table, visit func(event.Hash, *adder) error) error {
	rest, sum := *scan, adder{rules: scan.Rules, horizon: scan.Horizon}
	for {
		parts, end := s.partsFrom(rest.From)
		parts = slices.DeleteFunc(parts, func(r *Run) bool { return !r.tables[t].neededAt(scan.Horizon) })
		err := parts.each(min(end, last), &rest, t, func(key event.Hash, at []*cursor) error {
			sum.reset()
			for _, c := range at {
				sum.add(c.value)
			}
			return visit(key, &sum)
		})
		if err != nil || end >= last {
			return err
		}
		rest.From = event.Hash{Hi: end + 1}
	}
}
