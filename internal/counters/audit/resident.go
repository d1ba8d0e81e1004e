package audit

import (
	"bytes"
	"cmp"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

const (
	// keysPerQuestion keep a worker from requests for about 100 µs at most.
	keysPerQuestion = 1024
	// mostStepBytes is where reading more records at once stops paying.
	mostStepBytes = 32 << 20
	// bytesPerKey is about what a key takes in a step, besides its two records.
	bytesPerKey = 96
)

// A residentCheck compares the resident records with the sum of all the runs, in steps.
// A job reads some keys' records from the runs, the loop asks the workers for theirs, and the next job compares them.
// So no job ever waits for the loop.
type residentCheck struct {
	*counters.Snapshot
	host  host.Host
	done  func(error)
	found Result

	keys     []event.Hash
	stored   []byte // their records, one after another
	ends     []int
	resident [][]byte
	horizon  int64
	more     bool // next is the first key of another step
	next     event.Hash

	editor        record.Editor
	served, right []record.Bucket
}

func (c *residentCheck) memory() int64 { return min(c.Memory/16, mostStepBytes) }

// start calls done on the loop.
func (c *residentCheck) start(done func(error)) {
	c.done, c.more, c.horizon = done, true, c.Horizon
	c.host.Go(c.Priority, c.step)
}

func (c *residentCheck) step() {
	err := c.compare()
	c.keys, c.stored, c.ends, c.resident = c.keys[:0], c.stored[:0], c.ends[:0], c.resident[:0]
	if err == nil && c.more {
		err = c.read()
	}
	if err != nil || len(c.keys) == 0 {
		c.host.After(0, func() { c.done(err) })
		return
	}
	c.ask()
}

func (c *residentCheck) read() error {
	scan := c.Scan
	scan.From, c.more = c.next, false
	return ignoreEnough(c.Runs.EachRecord(&scan, runs.Keys, func(key event.Hash, _ *record.Shape, stored []byte) error {
		if int64(2*len(c.stored)+bytesPerKey*len(c.keys)) > c.memory() {
			c.next, c.more = key, true
			return errEnough
		}
		c.stored = append(c.stored, stored...)
		c.keys, c.ends = append(c.keys, key), append(c.ends, len(c.stored))
		return nil
	}))
}

func (c *residentCheck) ask() {
	rest := c.keys[len(c.resident):]
	c.Resident(rest[:min(len(rest), keysPerQuestion)], func(records [][]byte, horizon int64, err error) {
		c.resident, c.horizon = append(c.resident, records...), max(c.horizon, horizon)
		switch {
		case err != nil:
			c.done(err)
		case len(c.resident) < len(c.keys):
			c.ask()
		default:
			c.host.Go(c.Priority, c.step)
		}
	})
}

func (c *residentCheck) compare() error {
	start := 0
	for i, resident := range c.resident {
		if stored := c.stored[start:c.ends[i]]; resident != nil && !bytes.Equal(resident, stored) {
			c.compareKey(c.keys[i], resident, stored)
		}
		if start = c.ends[i]; (i+1)%keysPerQuestion == 0 {
			if err := c.Pace(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *residentCheck) compareKey(key event.Hash, resident, stored []byte) {
	shape := c.Rules.ShapeOf(stored)
	if c.Rules.ShapeOf(resident) != shape {
		resident = nil // it has none of this key's buckets
	}
	c.served = c.editor.AppendBuckets(c.served[:0], resident, shape, c.horizon)
	c.right = c.editor.AppendBuckets(c.right[:0], stored, shape, c.horizon)
	for served, right := c.served, c.right; len(served)+len(right) > 0; {
		var b *record.Bucket
		var is, should figure
		var unsure bool
		order := compareFirst(served, right)
		if order <= 0 {
			b, is, unsure, served = &served[0], figureOf(&served[0]), served[0].Unsure, served[1:]
		}
		if order >= 0 {
			b, should, unsure, right = &right[0], figureOf(&right[0]), unsure || right[0].Unsure, right[1:]
		}
		if is != should && shown(b.Feature) && !unsure {
			d := difference(b.Feature, placeOf(key, b.Feature, b.Start), is, should)
			d.Resident = true
			c.found.note(d)
		}
	}
}

// compareFirst orders the first buckets of two lists. An empty one comes last.
func compareFirst(a, b []record.Bucket) int {
	if len(a) == 0 || len(b) == 0 {
		return cmp.Compare(len(b), len(a))
	}
	return cmp.Or(cmp.Compare(a[0].Feature.Bit, b[0].Feature.Bit), cmp.Compare(a[0].Start, b[0].Start))
}
