package audit

import (
	"bytes"
	"cmp"
	"slices"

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

// Residents compares the resident records with the runs, and reads little of the log. Otherwise it is like Check.
func Residents(h host.Host, snapshot *counters.Snapshot, done func(Result, error)) {
	c := &residentCheck{host: h, Snapshot: snapshot}
	c.start(func(err error) { done(c.found, err) })
}

// A residentCheck compares the resident records of members and keys with the sum of all the runs, in steps.
// A job reads some records from the runs, the loop asks the workers for theirs, and the next job compares them.
// So no job ever waits for the loop. Those that have been touched since the snapshot gather for a step of their own.
type residentCheck struct {
	*counters.Snapshot
	host  host.Host
	done  func(error)
	found Result

	table runs.Table
	more  bool // next is the table's first key of another step
	next  event.Hash

	keys     []event.Hash
	stored   []byte // their records, one after another
	ends     []int
	resident counters.Residents

	touched      []event.Hash
	touchedBytes int

	editor        record.Editor
	served, right []record.Bucket
}

func (c *residentCheck) memory() int64 { return min(c.Memory/16, mostStepBytes) }

// start calls done on the loop.
func (c *residentCheck) start(done func(error)) {
	c.done, c.table, c.more, c.resident.Horizon = done, runs.Members, true, c.Horizon
	c.host.Go(c.Priority, c.step)
}

func (c *residentCheck) step() {
	err := c.compare()
	c.keys, c.stored, c.ends = c.keys[:0], c.stored[:0], c.ends[:0]
	c.resident.Recount = nil
	for err == nil && len(c.keys) == 0 {
		switch {
		case len(c.touched) > 0 && (!c.more || int64(c.touchedBytes) > c.memory()):
			c.askTouched()
			return
		case c.more:
			err = c.read()
		case c.table == runs.Members:
			c.table, c.more, c.next = runs.Keys, true, event.Hash{}
		default:
			err = errEnough
		}
	}
	if err != nil {
		c.host.After(0, func() { c.done(ignoreEnough(err)) })
		return
	}
	c.resident.Reset(len(c.stored) + len(c.stored)/4)
	c.ask()
}

func (c *residentCheck) read() error {
	scan := c.Scan
	scan.From, c.more = c.next, false
	return ignoreEnough(c.Runs.EachRecord(&scan, c.table, func(key event.Hash, _ *record.Shape, stored []byte) error {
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
	rest := c.keys[len(c.resident.Found):]
	c.Residents(c.table, rest[:min(len(rest), keysPerQuestion)], &c.resident, func(err error) {
		switch {
		case err != nil:
			c.done(err)
		case len(c.resident.Found) < len(c.keys):
			c.ask()
		default:
			c.host.Go(c.Priority, c.step)
		}
	})
}

// askTouched has one question for all, since each costs a sort of the rows that the runs lack.
func (c *residentCheck) askTouched() {
	c.resident.Reset(c.touchedBytes / 2)
	c.keys, c.touched, c.touchedBytes = c.touched, c.keys, 0
	c.TouchedResidents(c.table, c.keys, &c.resident, func(err error) {
		if err != nil {
			c.done(err)
			return
		}
		c.host.Go(c.Priority, c.step)
	})
}

func (c *residentCheck) compare() (err error) {
	var recounted map[event.Hash][]byte
	if c.resident.Recount != nil {
		if recounted, err = c.resident.Recount(); err != nil {
			return err
		}
	}
	start := 0
	for i, found := range c.resident.Found {
		right := recounted[c.keys[i]]
		if recounted == nil {
			right, start = c.stored[start:c.ends[i]], c.ends[i]
		}
		switch {
		case found.Touched && recounted == nil:
			c.touched, c.touchedBytes = append(c.touched, c.keys[i]), c.touchedBytes+2*len(right)+bytesPerKey
		case (found.Unknown || found.Record != nil) && !bytes.Equal(found.Record, right):
			c.compareKey(c.keys[i], found.Record, right)
		}
		if (i+1)%keysPerQuestion == 0 {
			if err := c.Pace(); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareKey takes two records, of which one may be empty.
func (c *residentCheck) compareKey(key event.Hash, resident, stored []byte) {
	either := stored
	if len(either) == 0 {
		either = resident
	}
	shape := c.Rules.ShapeOf(either)
	if shape == nil {
		return
	}
	if resident != nil && c.Rules.ShapeOf(resident) != shape {
		resident = nil // it has none of this key's buckets
	}
	c.served = c.editor.AppendBuckets(c.served[:0], resident, shape, c.resident.Horizon)
	c.right = c.editor.AppendBuckets(c.right[:0], stored, shape, c.resident.Horizon)
	for served, right := c.served, c.right; len(served)+len(right) > 0; {
		var b *record.Bucket
		var is, should figure
		order := compareFirst(served, right)
		if order <= 0 {
			b, is, served = &served[0], figureOf(&served[0]), served[1:]
		}
		if order >= 0 {
			b, should, right = &right[0], figureOf(&right[0]), right[1:]
		}
		if is != should && shown(b.Feature) && !unsureOf(c.served, b) && !unsureOf(c.right, b) {
			d := difference(b.Feature, placeOf(key, b.Feature, b.Start), is, should)
			d.Resident, c.found.Resident = true, c.found.Resident+1
			c.found.Note(d)
		}
	}
}

// unsureOf reports whether a record's buckets leave one open. A list of newest events that has run short says nothing of earlier ones.
func unsureOf(buckets []record.Bucket, b *record.Bucket) bool {
	return slices.ContainsFunc(buckets, func(own record.Bucket) bool {
		return own.Unsure && own.Feature == b.Feature && (own.Start == b.Start || isRecent(b.Feature) && own.Start > b.Start)
	})
}

// compareFirst orders the first buckets of two lists. An empty one comes last.
func compareFirst(a, b []record.Bucket) int {
	if len(a) == 0 || len(b) == 0 {
		return cmp.Compare(len(b), len(a))
	}
	return cmp.Or(cmp.Compare(a[0].Feature.Bit, b[0].Feature.Bit), cmp.Compare(a[0].Start, b[0].Start))
}
