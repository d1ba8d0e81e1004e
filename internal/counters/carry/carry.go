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
	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/model/version"
)

const (
	// bytesPerCopy is about the memory that a row takes on each of its keys, besides its own bytes.
	bytesPerCopy = 256
	// keysPerStep take about 100 µs to judge.
	keysPerStep = 64
)

// A Stretch is some consecutive entries that the exact runs of a snapshot have. No live copy may still displace one of their events.
type Stretch struct {
	*counters.Snapshot
	shard    routing.ShardID
	search   runs.Search // in its log
	first    uint64      // of the entries that have rows
	through  uint64
	rows     []Row
	copies   []keyedCopy
	bytes    int64
	corrects bool            // some row is a copy of an event whose bound has been corrected
	changes  []record.Change // scratch
}

// A Row is one that has a lifetime feature's key.
type Row struct {
	Encoded []byte          // its event
	Arrived int64           // as it was given to Add
	Groups  event.GroupMask // that need it

	id event.Hash
	// kept has the groups in which it is to bound nothing. It is a correction in those, unless it has been rescued.
	kept  event.GroupMask
	firm  bool // it may become a firm bound
	given bool // as by hasGiven
	// losesIn has the maxima and minima in which it may not, since another copy gives its event a different amount.
	losesIn []*feature.Feature
	// stale has the last_seen features that are not to rely on it, since another copy is earlier, or may be on another shard.
	stale []*feature.Feature
}

// EachCopy visits the carried copies, of which there is usually one, that take the row's place. Their version is that of some definitions.
func (r *Row) EachCopy(defs *feature.Set, active version.Cluster, visit func(groups event.GroupMask, encoded []byte, time int64)) {
	var e event.Event
	_ = e.Decode(r.Encoded) // it has been decoded before
	e.Version = defs.Version
	if plain := visit; len(r.stale) > 0 && active >= version.Fourth {
		visit = func(groups event.GroupMask, encoded []byte, time int64) {
			plain(groups, feature.MarkLoser(encoded, r.stale), time)
		}
	}
	boundAs, keptAs := event.CarriedPrefix, event.KeptPrefix
	if active < version.Fourth {
		keptAs = event.CarriedPrefix
	}
	becomesFirm := r.firm && active >= version.Fourth && e.CarriedAs() != event.BoundPrefix
	if e.CarriedAs() == event.BoundPrefix || becomesFirm {
		boundAs = event.BoundPrefix
	}
	carry := func(groups event.GroupMask, prefix string) {
		if groups != 0 && active < version.Fourth {
			visit(groups, e.AppendCarried(nil, defs.Needs(groups), prefix, e.Tags()), e.Time)
		} else if groups != 0 {
			visit(groups, defs.AppendCarried(nil, &e, groups, prefix), e.Time)
		}
	}
	carryFor := func(features feature.Selection, prefix string) {
		if groups := features.Groups(); groups != 0 {
			visit(groups, defs.AppendCarriedFor(nil, &e, &features, prefix), e.Time)
		}
	}
	if becomesFirm && len(r.losesIn) > 0 {
		firm, others := r.divide(defs, &e)
		carryFor(firm, event.BoundPrefix)
		carryFor(others, event.CarriedPrefix)
	} else {
		carry(r.Groups&^r.kept, boundAs)
	}
	carry(r.Groups&r.kept, keptAs)
}

// Rescued returns the rows that counters.Config.Rescue is given, for those of their groups that some definitions still have.
// The judge has yet to say whether they bound anything, but for those that a fold has made firm.
// It leaves out a correction that would lower its bound. The log keeps that, since the carrying MustWait.
func Rescued(defs *feature.Set, active version.Cluster, rows []byte) (rescued []Row) {
	_ = event.EachRow(rows, func(row *event.Row) error { // a fold has encoded them
		e, kept := &row.Event, row.Groups
		if row.Flags == fold.MadeFirm {
			kept = 0
		}
		if defs.CountedOn(row.Groups.First(), e) != nil && (active >= version.Fourth || e.CarriedAs() != event.KeptPrefix && kept != 0) {
			stamp, _ := e.Stamp()
			rescued = append(rescued, Row{Encoded: e.Bytes(), Arrived: cmp.Or(stamp.Arrived, e.Time), Groups: row.Groups, kept: kept})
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
	bounds  bool  // as in event.Bounds
	relied  uint8 // the features for which it is true that they HasReliedOn it
}

func (c *keyedCopy) isReliedOnBy(f *feature.Feature) bool { return c.relied>>f.Bit&1 != 0 }

// New returns an empty stretch of a shard's log.
func New(snapshot *counters.Snapshot, shard routing.ShardID, search runs.Search) *Stretch {
	return &Stretch{Snapshot: snapshot, shard: shard, search: search}
}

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
	e, before, bounded, given := &row.Event, len(s.copies), false, false
	s.changes = s.Rules.AppendChanges(s.changes[:0], &event.Row{Groups: row.Groups & s.Rules.Lifetimes, Event: row.Event})
	for _, c := range s.changes {
		if c.Features != 0 {
			s.copies = append(s.copies, keyedCopy{c, e.Copy.ID(), len(s.rows), index, e.IsCarried(), e.Bounds(), c.Shape.Group.RelyingOn(e)})
			bounded, given = bounded || c.Features&c.Shape.Bounded != 0, given || s.hasGiven(c.Shape.Group, e)
		}
	}
	if len(s.copies) > before {
		s.rows = append(s.rows, Row{Encoded: bytes.Clone(e.Bytes()), Arrived: arrived, id: e.Copy.ID(), given: given, firm: bounded && !given && (!e.Bounds() || len(e.Tags()) == 0)})
		s.bytes += int64(len(e.Bytes()) + (len(s.copies)-before)*bytesPerCopy)
	}
}

// hasGiven reports that an event's key has moved to another shard, which may have copies that this one lacks.
func (s *Stretch) hasGiven(group *feature.Group, e *event.Event) bool {
	ranges := s.Rules.Defs.Routing.Ranges
	return ranges != nil && ranges.ShardOf(group.Route(e).Hi) != s.shard
}

// Needed returns the rows that must be carried, of which a few may be from outside the stretch. An id's are together, so that
// they expire together. It blocks, and may be called once.
func (s *Stretch) Needed() ([]Row, error) {
	named, err := s.addOtherCopies()
	if err != nil {
		return nil, err
	}
	s.sortByKey()
	j := judge{Stretch: s, named: named, records: s.Runs.Exact().NewReader(s.Rules, s.Horizon)}
	for rest, keys := s.copies, 0; len(rest) > 0; keys++ {
		onKey := leading(rest, func(c *keyedCopy) event.Hash { return c.Key })
		if err := j.judgeKey(onKey); err != nil {
			return nil, err
		}
		if rest = rest[len(onKey):]; keys%keysPerStep == 0 {
			if err := s.Pace(); err != nil {
				return nil, err
			}
		}
	}
	tied, err := j.tiedRows()
	needed := append(slices.DeleteFunc(s.rows, func(r Row) bool { return r.Groups == 0 }), tied...)
	return inLogOrder(needed), err
}

// inLogOrder moves each id's rows to its first. In the order of their ids, they would all be listed on a few pages of an id file,
// and each batch of them would have its originals all over the stretch.
func inLogOrder(rows []Row) []Row {
	firsts := make(map[event.Hash]int, len(rows))
	for i := range rows {
		if _, seen := firsts[rows[i].id]; !seen {
			firsts[rows[i].id] = i
		}
	}
	if len(firsts) < len(rows) {
		slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(firsts[a.id], firsts[b.id]) })
	}
	return rows
}

// MustWait follows Needed. It reports that the stretch can't be carried while some cluster version is active,
// since that has no way to log a correction without lowering its bound.
func (s *Stretch) MustWait(active version.Cluster) bool { return s.corrects && active < version.Fourth }

// A place is that of a copy, with one of its hashes. Those are much quicker to sort than the copies.
type place struct {
	hash event.Hash
	at   uint32
}

// placesBy returns the copies' places in the order of a hash, and then of their ids.
func (s *Stretch) placesBy(hash func(*keyedCopy) event.Hash) []place {
	places := make([]place, len(s.copies))
	for i := range s.copies {
		places[i] = place{hash(&s.copies[i]), uint32(i)}
	}
	slices.SortFunc(places, func(a, b place) int {
		if a.hash != b.hash {
			return a.hash.Compare(b.hash)
		}
		return cmp.Or(s.copies[a.at].id.Compare(s.copies[b.at].id), cmp.Compare(a.at, b.at))
	})
	return places
}

func (s *Stretch) sortByKey() {
	sorted := make([]keyedCopy, len(s.copies))
	for i, p := range s.placesBy(func(c *keyedCopy) event.Hash { return c.Key }) {
		sorted[i] = s.copies[p.at]
	}
	s.copies = sorted
}

// leading returns the first of some sorted copies, and those that have the same hash.
func leading(copies []keyedCopy, hash func(*keyedCopy) event.Hash) []keyedCopy {
	n := 1
	for n < len(copies) && hash(&copies[n]) == hash(&copies[0]) {
		n++
	}
	return copies[:n]
}

func (s *Stretch) has(index uint64) bool { return s.first <= index && index <= s.through }
