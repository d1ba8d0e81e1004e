package fold

import (
	"maps"
	"math"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

const (
	// mostEntrants wait in memory at once, however many events the buckets have.
	mostEntrants = 1 << 15
	// A contest takes about a kilobyte. A recount has fewContests at once, or one for so many of the fold's rows, which it reads each time.
	fewContests, rowsPerContest = 1 << 13, 4
	// firstJudged of a bucket's are judged together. Each further round takes twice as many, up to mostJudged.
	firstJudged, mostJudged = 4, 1 << 10
)

// A recount fills some shortlists afresh from the log. Of the copies that it meets, it asks only of the best whether they count.
//
// It reads only the entries that the log's index has for their keys. For a last or a same it goes back in rounds,
// each four times as far, until it has enough events. So it reads little of a busy key's window.
type recount struct {
	*lane
	contests map[event.Hash][]*contest // by key
	marks    map[event.Hash]event.Hash // likewise, as by record.Rules.MarkOfKey
	waiting  int
}

type contest struct {
	*record.Shortlist
	key      event.Hash
	from, to int64 // this round takes the copies from one time, and before the other
	newest   int64 // that the list had
	entrants []entrant
	listed   []listed // the events that the list may still have, by which their other copies are known
	doubt    record.Doubt
}

// An entrant is a copy in a shortlist's stretch. It brings its event in, unless that has an earlier copy.
type entrant struct {
	id     event.Hash
	names  ids.Names
	change record.Change
	record.Entry
	// mayYield says that a later copy may give the event its value.
	mayYield bool
	reliedOn bool // as by feature.Feature.HasReliedOn
}

type listed struct {
	id    event.Hash
	names ids.Names
	record.Entry
}

// recountUnsure has the restated shortlists that fall short counted again, from the log up to an entry.
func (f *Fold) recountUnsure(through uint64) error {
	return f.eachRecount(func(_ event.Hash, list *record.Shortlist) bool { return list.FallsShort() }, func(r *recount) error {
		err := f.everyRow(func(row *event.Row) { // those have displaced the copies, so they have every key
			r.eachContested(row, func(c *record.Change) { r.marks[c.Key] = f.Rules.MarkOfKey(c.Shape.Group, &row.Event) })
		})
		if err != nil {
			return err
		}
		contests := r.undecided()
		if err := r.run(through); err != nil || f.judged == 0 {
			return err
		}
		return r.rescueBest(contests)
	})
}

// eachRecount empties the restated shortlists that are wanted, has them filled, and keeps the results. It takes some keys at a time.
func (f *Fold) eachRecount(wanted func(key event.Hash, list *record.Shortlist) bool, fill func(*recount) error) error {
	most := max(fewContests, int(f.count)/rowsPerContest)
	for keys := f.displacedKeys(); len(keys) > 0; {
		r := &recount{lane: f.own(), contests: map[event.Hash][]*contest{}, marks: map[event.Hash]event.Hash{}}
		emptied := map[event.Hash][]*record.Shortlist{}
		for contests := 0; len(keys) > 0 && contests < most; keys = keys[1:] {
			key := keys[0]
			lists, err := r.restate(key, new(f.lossesOn(key)))
			if err != nil {
				return err
			}
			for _, list := range lists {
				if wanted(key, list) {
					r.begin(key, list)
					emptied[key], contests = append(emptied[key], list), contests+1
				}
			}
		}
		if len(emptied) == 0 {
			return nil
		} else if err := fill(r); err != nil {
			return err
		}
		for key, lists := range emptied {
			records := replacementsOf(lists)
			f.recounted[key] = r.mergeAll(records, f.Rules.ShapeOf(records[0]))
		}
	}
	return nil
}

func (r *recount) begin(key event.Hash, list *record.Shortlist) {
	c := &contest{Shortlist: list, key: key, to: math.MaxInt64}
	c.from, c.newest = list.Span()
	list.Clear()
	r.contests[key] = append(r.contests[key], c)
}

func (r *recount) run(through uint64) error {
	for len(r.contests) > 0 {
		if err := r.takeRound(through); err != nil {
			return err
		}
		for key, contests := range r.contests {
			if r.contests[key] = slices.DeleteFunc(contests, (*contest).endRound); len(r.contests[key]) == 0 {
				delete(r.contests, key)
			}
		}
	}
	return nil
}

// endRound reports that a contest is decided, and otherwise has it look further back.
func (c *contest) endRound() (decided bool) {
	decided = c.from <= c.Start || c.HasMore()
	if decided {
		c.Doubt(&c.doubt)
	}
	c.from, c.to = max(c.newest-4*max(c.newest-c.from, feature.Minute), c.Start), c.from
	return decided
}

func (r *recount) takeRound(through uint64) error {
	from, marks := int64(math.MaxInt64), []event.Hash{}
	for key, contests := range r.contests {
		marks = append(marks, r.marks[key])
		for _, c := range contests {
			from = min(from, c.from)
		}
	}
	slices.SortFunc(marks, event.Hash.Compare)
	pace := host.InSteps(r.Pace)
	visit := func(_ uint64, rows []byte) error {
		if err := event.EachRow(rows, r.enter); err != nil {
			return err
		}
		if r.waiting >= mostEntrants {
			return r.judgeAll()
		}
		return pace(rows)
	}
	var err error
	if first := r.Log.Before(from, through) + 1; marks[0] == (event.Hash{}) { // some key has no identifier
		err = r.Log.Scan(first, through, visit)
	} else {
		err = r.Search(slices.Values(slices.Compact(marks)), first, through, visit)
	}
	if err != nil {
		return err
	}
	return r.judgeAll()
}

// eachContested visits a row's changes on the contests' keys.
func (r *recount) eachContested(row *event.Row, visit func(*record.Change)) {
	r.changes = r.Rules.AppendChanges(r.changes[:0], row)
	for i := range r.changes {
		if c := &r.changes[i]; r.contests[c.Key] != nil {
			visit(c)
		}
	}
}

func (r *recount) enter(row *event.Row) error {
	r.eachContested(row, func(change *record.Change) {
		for _, c := range r.contests[change.Key] {
			f := c.Feature
			if change.Features>>f.Bit&1 == 0 && (change.Withdraws>>f.Bit&1 == 0 || !f.RanksRevisionsFirst()) ||
				!c.Holds(change.Time) || change.Time < c.from || change.Time >= c.to {
				continue
			}
			mayYield := f.CarriedOf != nil || f.RanksRevisionsFirst() && (f.Latest || change.Revision > 0)
			e := entrant{row.Event.Copy.ID(), ids.NamesNear(&row.Event, change), *change, c.entryOf(*change), mayYield, f.HasReliedOn(&row.Event)}
			if c.isUnranked(e) || c.open(e.Entry) {
				c.entrants, r.waiting = append(c.entrants, e), r.waiting+1
			}
		}
	})
	return nil
}

// entryOf returns what a copy would put in the list.
func (c *contest) entryOf(change record.Change) (entry record.Entry) {
	change.Features = 1 << c.Feature.Bit
	eachExtreme(&change, func(x extreme) { entry = x.Entry })
	return entry
}

// isUnranked reports that an entrant's place in the list is known only once it has been judged.
func (c *contest) isUnranked(e entrant) bool { return e.mayYield && !c.Feature.Kind.IsRecent() }

// order puts the unranked entrants first, and then the best.
func (c *contest) order(a, b entrant) int {
	switch {
	case c.isUnranked(a) == c.isUnranked(b):
		return record.Order(c.Feature, a.Entry, b.Entry)
	case c.isUnranked(a):
		return -1
	}
	return 1
}

// open reports whether a copy could be listed. Any other is taken for one more event, which at worst costs a later recount.
func (c *contest) open(e record.Entry) bool {
	if !c.Shuts(e) {
		return true
	}
	c.Add(e)
	return false
}

func (r *recount) undecided() (contests []*contest) {
	for _, key := range slices.SortedFunc(maps.Keys(r.contests), event.Hash.Compare) {
		contests = append(contests, r.contests[key]...)
	}
	return contests
}

// judgeAll decides on the entrants that wait, best first, until the rest are shut out.
func (r *recount) judgeAll() error {
	contests := r.undecided()
	for _, c := range contests {
		slices.SortFunc(c.entrants, c.order)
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

// settle drops the entrants if none of them can be listed.
func (c *contest) settle() (settled bool) {
	if settled = len(c.entrants) == 0 || !c.isUnranked(c.entrants[0]) && !c.open(c.entrants[0].Entry); settled {
		c.entrants = nil
	}
	return settled
}

// judge decides on the first few entrants of each contest.
func (r *recount) judge(contests []*contest, each int) error {
	var rivals map[event.Hash][]record.Change
	for lacking := true; lacking; { // what is found may show an event to be longer
		var sought []ids.Sought
		for _, c := range contests {
			for _, e := range c.first(each) {
				sought = append(sought, ids.SoughtNear(e.id, e.names))
			}
		}
		var err error
		if rivals, err = r.rivals(sought); err != nil {
			return err
		}
		lacking = false
		for _, c := range contests {
			lacking = c.extend(c.first(each), rivals) || lacking
		}
	}
	for _, c := range contests {
		for _, e := range c.first(each) {
			c.admit(e, rivals[e.id])
		}
		c.entrants = c.entrants[len(c.first(each)):]
	}
	return nil
}

func (c *contest) first(entrants int) []entrant { return c.entrants[:min(entrants, len(c.entrants))] }

// extend has the entrants that may yield seek to the end of their events, and reports whether any didn't.
func (c *contest) extend(entrants []entrant, rivals map[event.Hash][]record.Change) (extended bool) {
	for i, e := range entrants {
		if !e.mayYield {
			continue
		}
		if _, last, begins := c.eventFrom(e, rivals[e.id]); begins {
			entrants[i].names = e.names.Reaching(last)
			extended = extended || entrants[i].names != e.names
		}
	}
	return extended
}

// eventFrom returns the winner of the event that begins with an entrant, and the time of its last copy. It reports false if none does.
func (c *contest) eventFrom(e entrant, rivals []record.Change) (winner record.Change, last int64, begins bool) {
	f := c.Feature
	claiming := slices.DeleteFunc(slices.Clone(rivals), func(rival record.Change) bool { return rival.Key != c.key || rival.Claimed()>>f.Bit&1 == 0 })
	claiming = append(claiming, e.change) // the tiers may list only the copies that beat it
	for ranked, extent := range feature.EventsOf(f, claiming, func(rival record.Change) feature.Claim { return rival.Claim(f) }) {
		if extent.First == e.Time {
			return ranked[0], extent.Last, true
		}
	}
	return winner, 0, false
}

// admit lists an entrant's event, if that begins with it and counts.
func (c *contest) admit(e entrant, rivals []record.Change) {
	if e.reliedOn && e.change.IsMovedBack(c.Feature, rivals) {
		c.doubt.Note(e.change.ID, e.Time)
	}
	winner, _, begins := c.eventFrom(e, rivals)
	if !begins || winner.Features>>c.Feature.Bit&1 == 0 {
		return
	}
	winner.Time = e.Time
	own := listed{e.id, e.names, c.entryOf(winner)}
	isListed := slices.ContainsFunc(c.listed, func(other listed) bool { return other.id == own.id && other.Entry == own.Entry })
	if (e.mayYield || own.Entry == e.Entry) && !isListed && c.open(own.Entry) {
		c.Add(own.Entry)
		c.listed = slices.DeleteFunc(append(c.listed, own), func(w listed) bool { return c.Shuts(w.Entry) && !c.isBest(w) })
	}
}

func (c *contest) isBest(w listed) bool {
	return c.Feature.IsLifetime && len(c.Best()) > 0 && w.Value == c.Best()[0].Value
}

// best returns the events that give a lifetime feature its value.
func (c *contest) best() []listed {
	return slices.DeleteFunc(slices.Clone(c.listed), func(w listed) bool { return !c.isBest(w) })
}

// rivals returns, by id, at least the copies that decide which of each count.
func (r *recount) rivals(sought []ids.Sought) (map[event.Hash][]record.Change, error) {
	rivals := map[event.Hash][]record.Change{}
	for _, s := range sought {
		rivals[s.ID] = nil
	}
	note := func(row *event.Row) {
		id := row.Event.Copy.ID()
		if _, isSought := rivals[id]; isSought {
			r.eachContested(row, func(c *record.Change) { rivals[id] = append(rivals[id], *c) })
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
