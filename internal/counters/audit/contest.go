package audit

import (
	"cmp"
	"slices"
	"unsafe"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A contest has the copies of ids whose copies differ, by part of the keys, until the whole log has been read.
type contest struct {
	copies [parts][]entrant
	bytes  int64
	ranked []*entrant
}

// An entrant is one copy on one key.
type entrant struct {
	id event.Hash
	record.Change
}

const entrantSize = int64(unsafe.Sizeof(entrant{}))

func (c *contest) add(id event.Hash, change *record.Change) {
	list := &c.copies[partOf(change.Key)]
	had := cap(*list)
	*list = append(*list, entrant{id, *change})
	c.bytes += int64(cap(*list)-had) * entrantSize
}

func (c *contest) drop(part int) {
	c.bytes -= int64(cap(c.copies[part])) * entrantSize
	c.copies[part] = nil
}

// decide counts the winners of a part, each for one feature, and drops it.
func (c *contest) decide(part int, s *scope, count func(*record.Change)) error {
	defer c.drop(part)
	rest := c.copies[part]
	slices.SortFunc(rest, func(a, b entrant) int {
		if a.id != b.id {
			return a.id.Compare(b.id)
		}
		return a.Key.Compare(b.Key)
	})
	for decided := 1; len(rest) > 0; decided++ {
		n := 1
		for n < len(rest) && rest[n].id == rest[0].id && rest[n].Key == rest[0].Key {
			n++
		}
		for _, f := range rest[0].Shape.Family.Features {
			c.decideFeature(rest[:n], f, s.Rules.Defs.IDMemory, count)
		}
		if rest = rest[n:]; decided%rowsPerStep == 0 {
			if err := s.Pace(); err != nil {
				return err
			}
		}
	}
	return nil
}

// decideFeature takes one id's copies on one key. Each that is over the id memory later than the one before starts an event.
func (c *contest) decideFeature(copies []entrant, f *feature.Feature, idMemory int64, count func(*record.Change)) {
	c.ranked = c.ranked[:0]
	for i := range copies {
		if copies[i].Features>>f.Bit&1 != 0 {
			c.ranked = append(c.ranked, &copies[i])
		}
	}
	slices.SortFunc(c.ranked, func(a, b *entrant) int {
		x, y := a.Operands[f.Operand], b.Operands[f.Operand]
		switch {
		case a.Time != b.Time:
			return cmp.Compare(a.Time, b.Time)
		case f.Kind == feature.Distinct:
			return x.Compare(y)
		}
		return cmp.Compare(int64(x.Hi), int64(y.Hi))
	})
	for i, e := range c.ranked {
		if i == 0 || e.Time-c.ranked[i-1].Time > idMemory {
			features := e.Features
			e.Features = 1 << f.Bit
			count(&e.Change)
			e.Features = features
		}
	}
}
