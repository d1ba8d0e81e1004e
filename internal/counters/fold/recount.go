package fold

import (
	"cmp"
	"maps"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

const (
	// mostEntrants wait in memory at once, however many events the buckets have.
	mostEntrants = 1 << 15
	// firstJudged of a bucket's are judged together. Each further round takes twice as many, up to mostJudged.
	firstJudged, mostJudged = 4, 1 << 10
)

// A recount ranks some buckets afresh from the log. Of the copies that it meets, it asks only of the best whether they count.
type recount struct {
	*lane
	contests map[event.Hash][]*contest // by key
	waiting  int
}

type contest struct {
	*bucket
	key      event.Hash
	entrants []entrant
	winners  []entrant // those that the ranking may still have, by which their equal copies are known
}

// An entrant is a copy in a bucket.
type entrant struct {
	id       event.Hash
	names    ids.Names
	revision int64
	extreme
}

// recountUnsure has the restated buckets that are unsure counted again, from the log up to an entry.
func (f *Fold) recountUnsure(through uint64) error {
	r, after := recount{lane: f.own(), contests: map[event.Hash][]*contest{}}, through
	for _, key := range f.displacedKeys() {
		for _, b := range f.restated[key] {
			if b.Unsure() || b.of.ExcludeCurrent && b.NearlyUnsure() { // a reply may leave that one out
				b.Clear()
				b.recounted = true
				r.contests[key] = append(r.contests[key], &contest{bucket: b, key: key})
				after = min(after, f.Log.Before(b.start, through))
			}
		}
	}
	if len(r.contests) == 0 {
		return nil
	}
	pace := host.InSteps(f.Pace)
	err := f.Log.Scan(after+1, through, func(_ uint64, rows []byte) error {
		if err := event.EachRow(rows, r.enter); err != nil {
			return err
		}
		if r.waiting >= mostEntrants {
			return r.judgeAll()
		}
		return pace(rows)
	})
	if err != nil {
		return err
	}
	return r.judgeAll()
}

// eachContested visits what a row puts in the extremes of the contests' keys.
func (r *recount) eachContested(row *event.Row, visit func(*record.Change, extreme)) {
	r.changes = r.Rules.AppendChanges(r.changes[:0], row)
	for i := range r.changes {
		if c := &r.changes[i]; r.contests[c.Key] != nil {
			eachExtreme(c, func(x extreme) { visit(c, x) })
		}
	}
}

func (r *recount) enter(row *event.Row) error {
	r.eachContested(row, func(change *record.Change, x extreme) {
		for _, c := range r.contests[change.Key] {
			if c.holds(x) && c.open(x) {
				c.entrants, r.waiting = append(c.entrants, entrant{row.Event.Copy.ID(), ids.NamesNear(&row.Event, change), change.Revision, x}), r.waiting+1
			}
		}
	})
	return nil
}

// open reports whether a copy could be ranked. Any other is taken for one more event, which at worst costs a later recount.
func (c *contest) open(x extreme) bool {
	if !c.Shuts(x.value) {
		return true
	}
	c.Add(x.value)
	return false
}

// judgeAll decides on the entrants that wait, best first, until the rest are shut out.
func (r *recount) judgeAll() error {
	var contests []*contest
	for _, key := range slices.SortedFunc(maps.Keys(r.contests), event.Hash.Compare) {
		contests = append(contests, r.contests[key]...)
	}
	for _, c := range contests {
		slices.SortFunc(c.entrants, func(a, b entrant) int { return c.Order(a.value, b.value) })
	}
	for each := firstJudged; ; each = min(2*each, mostJudged) {
		if contests = slices.DeleteFunc(contests, (*contest).settle); len(contests) == 0 {
			r.waiting = 0
			return nil
		}
		if err := r.judge(contests, each); err != nil {
			return err
		}
	}
}

// settle drops the entrants if none of them can be ranked.
func (c *contest) settle() (settled bool) {
	if settled = len(c.entrants) == 0 || !c.open(c.entrants[0].extreme); settled {
		c.entrants = nil
	}
	return settled
}

// A rival is a copy of an entrant's id.
type rival struct {
	key      event.Hash
	revision int64
	extreme
}

// judge decides on the first few entrants of each contest.
func (r *recount) judge(contests []*contest, each int) error {
	var sought []ids.Sought
	for _, c := range contests {
		for _, e := range c.entrants[:min(each, len(c.entrants))] {
			sought = append(sought, ids.SoughtNear(e.id, e.names))
		}
	}
	rivals, err := r.rivals(sought)
	if err != nil {
		return err
	}
	for _, c := range contests {
		judged := min(each, len(c.entrants))
		for _, e := range c.entrants[:judged] {
			if !slices.Contains(c.winners, e) && !slices.ContainsFunc(rivals[e.id], c.displaces(e)) && c.open(e.extreme) {
				c.Add(e.value)
				c.winners = slices.DeleteFunc(append(c.winners, e), func(w entrant) bool { return c.Shuts(w.value) })
			}
		}
		c.entrants = c.entrants[judged:]
	}
	return nil
}

// displaces returns a test of whether a copy comes before an entrant in the same event. An extreme takes the lowest revision.
func (c *contest) displaces(e entrant) func(rival) bool {
	return func(other rival) bool {
		return other.key == c.key && other.bit == e.bit && other.time >= e.time-c.of.IDMemory &&
			cmp.Or(cmp.Compare(other.time, e.time), cmp.Compare(other.revision, e.revision), cmp.Compare(other.value, e.value)) < 0
	}
}

// rivals returns, by id, at least the copies that decide which of each count.
func (r *recount) rivals(sought []ids.Sought) (map[event.Hash][]rival, error) {
	rivals := map[event.Hash][]rival{}
	for _, s := range sought {
		rivals[s.ID] = nil
	}
	note := func(row *event.Row) {
		id := row.Event.Copy.ID()
		if _, isSought := rivals[id]; isSought {
			r.eachContested(row, func(c *record.Change, x extreme) { rivals[id] = append(rivals[id], rival{c.Key, c.Revision, x}) })
		}
	}
	older, err := r.Base.IDs.Copies(r.Log, sought)
	if err != nil {
		return nil, err
	}
	for i := range older {
		if len(rivals[sought[i].ID]) == 0 {
			older[i].EachRow(note)
		}
	}
	return rivals, r.everyRow(note)
}
