// Package carry picks the rows of an old stretch of the log that lifetime features still need, so that the shard can log them again
// before the stretch expires. The log then always has what it takes to count those features afresh.
//
// A copy is needed if it may be its key's extreme, now or once live copies have displaced later events, or if it hides a copy of its
// id that is logged later, or that another shard or region may still have. journal/lifetime.md has the reasons.
package carry

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

const (
	// bytesPerCopy is about the memory that a row takes on each of its keys, besides its own bytes.
	bytesPerCopy = 256
	// idsPerStep take about a millisecond to look up.
	idsPerStep = 64
)

// A Stretch is some consecutive entries that the exact runs of a snapshot have. No live copy may still displace one of their events.
type Stretch struct {
	*counters.Snapshot
	first   uint64 // of the entries that have rows
	through uint64
	rows    []Row
	copies  []keyedCopy
	bytes   int64
	changes []record.Change // scratch
}

// A Row is one that has a lifetime feature's key.
type Row struct {
	Encoded []byte          // its event
	Arrived int64           // as it was given to Add
	Groups  event.GroupMask // that need it
	// Corrected has those of them in which it must be logged with event.KeptPrefix, so that the bound of an earlier copy stands.
	Corrected event.GroupMask

	id event.Hash
}

// EachCopy visits the one or two carried copies that take the row's place. Their version is that of some definitions.
// A cluster whose nodes may not know event.KeptPrefix gives event.CarriedPrefix for keptAs.
func (r *Row) EachCopy(defs *feature.Set, keptAs string, visit func(groups event.GroupMask, encoded []byte, time int64)) {
	var e event.Event
	_ = e.Decode(r.Encoded) // it has been decoded before
	e.Version = defs.Version
	if groups := r.Groups &^ r.Corrected; groups != 0 {
		visit(groups, e.AppendCarried(nil, defs.Needs(groups), event.CarriedPrefix), e.Time)
	}
	if groups := r.Groups & r.Corrected; groups != 0 {
		visit(groups, e.AppendCarried(nil, defs.Needs(groups), keptAs), e.Time)
	}
}

// Rescued returns the rows that counters.Config.Rescue is given, for those of their groups that some definitions still have.
// The judge has yet to say whether they bound anything.
func Rescued(defs *feature.Set, rows []byte) (rescued []Row) {
	_ = event.EachRow(rows, func(row *event.Row) error { // a fold has encoded them
		if e := &row.Event; defs.CountedOn(row.Groups.First(), e) != nil {
			stamp, _ := e.Stamp()
			rescued = append(rescued, Row{Encoded: e.Bytes(), Arrived: cmp.Or(stamp.Arrived, e.Time), Groups: row.Groups, Corrected: row.Groups})
		}
		return nil
	})
	return rescued
}

// A keyedCopy is what a row asks of one key.
type keyedCopy struct {
	record.Change
	id      event.Hash
	row     int    // among the stretch's
	index   uint64 // of its entry
	carried bool
	bounds  bool // it has event.CarriedPrefix
}

// New returns an empty stretch.
func New(snapshot *counters.Snapshot) *Stretch { return &Stretch{Snapshot: snapshot} }

// Add takes the next row.
func (s *Stretch) Add(index uint64, row *event.Row, arrived int64) {
	s.first, s.through = cmp.Or(s.first, index), index
	s.add(index, row, arrived)
}

// Bytes returns about the memory that Needed takes.
func (s *Stretch) Bytes() int64 { return s.bytes }

func (s *Stretch) add(index uint64, row *event.Row, arrived int64) {
	if row.Groups&s.Rules.Lifetimes == 0 {
		return
	}
	before := len(s.copies)
	s.changes = s.Rules.AppendChanges(s.changes[:0], &event.Row{Groups: row.Groups & s.Rules.Lifetimes, Event: row.Event})
	for _, c := range s.changes {
		if c.Features != 0 {
			s.copies = append(s.copies, keyedCopy{c, row.Event.Copy.ID(), len(s.rows), index, row.Event.IsCarried(), row.Event.CarriedAs() == event.CarriedPrefix})
		}
	}
	if len(s.copies) > before {
		s.rows = append(s.rows, Row{Encoded: bytes.Clone(row.Event.Bytes()), Arrived: arrived, id: row.Event.Copy.ID()})
		s.bytes += int64(len(row.Event.Bytes()) + (len(s.copies)-before)*bytesPerCopy)
	}
}

// Needed returns the rows that must be carried, of which a few may be from outside the stretch. An id's are together, so that
// they expire together. It blocks, and may be called once.
func (s *Stretch) Needed() ([]Row, error) {
	named, err := s.addOtherCopies()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(s.copies, func(a, b keyedCopy) int { return cmp.Or(a.Key.Compare(b.Key), a.id.Compare(b.id)) })
	j := judge{Stretch: s, named: named, records: s.Runs.Exact().NewReader(s.Rules, s.Horizon)}
	for rest, keys := s.copies, 0; len(rest) > 0; keys++ {
		onKey := leading(rest, func(c *keyedCopy) event.Hash { return c.Key })
		if err := j.judgeKey(onKey); err != nil {
			return nil, err
		}
		if rest = rest[len(onKey):]; keys%idsPerStep == 0 {
			if err := s.Pace(); err != nil {
				return nil, err
			}
		}
	}
	needed := slices.DeleteFunc(s.rows, func(r Row) bool { return r.Groups == 0 })
	slices.SortStableFunc(needed, func(a, b Row) int { return a.id.Compare(b.id) })
	return needed, nil
}

// leading returns the first of some sorted copies, and those that have the same hash.
func leading(copies []keyedCopy, hash func(*keyedCopy) event.Hash) []keyedCopy {
	n := 1
	for n < len(copies) && hash(&copies[n]) == hash(&copies[0]) {
		n++
	}
	return copies[:n]
}

// addOtherCopies finds those of the stretch's ids, also in earlier entries, whose carried copies the snapshot may lack.
// It returns the ids that may have more than the tiers list.
func (s *Stretch) addOtherCopies() (named map[event.Hash]bool, _ error) {
	slices.SortFunc(s.copies, func(a, b keyedCopy) int { return a.id.Compare(b.id) })
	named = map[event.Hash]bool{}
	for some := range slices.Chunk(slices.Clip(s.copies), idsPerStep) {
		sought, err := s.soughtAmong(some)
		if err != nil {
			return nil, err
		}
		found, err := s.IDs.Copies(s.Log, sought)
		if err := cmp.Or(err, s.Pace()); err != nil {
			return nil, err
		}
		for i := range found {
			named[sought[i].ID] = found[i].HasNames
			own := some[slices.IndexFunc(some, func(c keyedCopy) bool { return c.id == sought[i].ID })]
			s.addOthers(found[i].Copies, s.rows[own.row].Arrived)
		}
	}
	return named, nil
}

// soughtAmong passes over the ids for which the tiers list no other entry, as most are. So it reads no entry for those.
func (s *Stretch) soughtAmong(copies []keyedCopy) (sought []ids.Sought, _ error) {
	queries := make([]tiers.Query, len(copies))
	for i := range copies {
		queries[i] = tiers.Query{Key: ids.Key(copies[i].id), Need: ids.AllCopies}
	}
	if err := s.IDs.List(queries); err != nil {
		return nil, err
	}
	for i, c := range copies {
		if !slices.ContainsFunc(queries[i].Indexes, func(index uint64) bool { return !s.has(index) }) { // as ids.ByKey is too
			continue
		}
		var e event.Event
		_ = e.Decode(s.rows[c.row].Encoded) // it has been decoded before
		if names, last := ids.NamesNear(&e, &c.Change), len(sought)-1; last >= 0 && sought[last].ID == c.id {
			sought[last] = ids.SoughtNear(c.id, append(sought[last].Names, names)...)
		} else {
			sought = append(sought, ids.SoughtNear(c.id, names))
		}
	}
	return sought, nil
}

func (s *Stretch) addOthers(copies []ids.Copy, arrived int64) {
	var row event.Row
	for _, c := range copies {
		if !s.has(c.Index) {
			_, _ = row.Decode(c.Row) // it has been decoded before
			s.add(c.Index, &row, arrived)
		}
	}
}

func (s *Stretch) has(index uint64) bool { return s.first <= index && index <= s.through }
