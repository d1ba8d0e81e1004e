package audit

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/event"
)

// checksums has, for each part of the keys, the sum of its buckets' figures, each times the weight of its place.
// That is linear, so events can be added one by one and no bucket need be held.
type checksums [parts]figure

func (c *checksums) add(at place, amount figure) {
	sum := &c[partOf(at.key)]
	*sum = sum.plus(amount.times(at.weight()))
}

// A checksumLedger takes no memory, so the counts and sums of all the keys can be added to its totals at once.
type checksumLedger struct {
	checksums // of the round under way
	totals    checksums
}

func (l *checksumLedger) wants(event.Hash) bool { return true }
func (l *checksumLedger) bytes() int64          { return 0 }
func (l *checksumLedger) drop(part int)         { l.checksums[part] = figure{} }

func (l *checksumLedger) settle(keys span) error {
	for part := keys.from; part < keys.to; part++ {
		l.totals[part] = l.totals[part].plus(l.checksums[part])
	}
	return nil
}

// A bucketLedger holds each bucket of some keys.
type bucketLedger struct {
	buckets table[recounted]
	wanted  func(key event.Hash) bool
	settled func(keys span) error
}

type recounted struct {
	place
	figure figure
}

func (l *bucketLedger) wants(key event.Hash) bool { return l.wanted(key) }
func (l *bucketLedger) bytes() int64              { return l.buckets.bytes }
func (l *bucketLedger) drop(part int)             { l.buckets.drop(part) }
func (l *bucketLedger) settle(keys span) error    { return l.settled(keys) }

func (l *bucketLedger) add(at place, amount figure) {
	b, _ := l.buckets.take(partOf(at.key), at.hash())
	b.place, b.figure = at, b.figure.plus(amount)
}

// takeOut returns a bucket's figure, and leaves zero.
func (l *bucketLedger) takeOut(at place) (f figure) {
	if b := l.buckets.find(partOf(at.key), at.hash()); b != nil {
		f, b.figure = b.figure, figure{}
	}
	return f
}

// each visits the buckets of some parts in order. It calls pace after each part that has any.
func (l *bucketLedger) each(keys span, pace func() error, visit func(recounted) error) error {
	for part := keys.from; part < keys.to; part++ {
		buckets := l.buckets.values(part)
		if len(buckets) == 0 {
			continue
		}
		slices.SortFunc(buckets, func(a, b recounted) int {
			return cmp.Or(a.key.Compare(b.key), cmp.Compare(a.bit, b.bit), cmp.Compare(a.start, b.start))
		})
		for _, b := range buckets {
			if err := visit(b); err != nil {
				return err
			}
		}
		if err := pace(); err != nil {
			return err
		}
	}
	return nil
}
