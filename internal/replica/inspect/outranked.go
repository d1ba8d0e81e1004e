package inspect

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/replica/entry"
)

// LogEnd returns the last entry of the saved log.
func (v View) LogEnd() uint64 { return v.through }

// Outranked returns the positions, in order, of the events that bring some feature a new amount, member or revision in vain:
// the log up to an entry has a copy of their event on that counter, which outranks them.
// Like an import, it passes over the counters that an event is too old for at the agreed time, unless that is zero.
func (v View) Outranked(ctx context.Context, through uint64, agreed int64, events []event.Event) (positions []int, _ error) {
	through = min(through, v.through)
	suspects, err := v.mayBeLogged(through, events)
	if err != nil {
		return nil, err
	}
	for places := range slices.Chunk(suspects, eventsInAContest(v.snapshot.Memory, v.snapshot.Rules.Defs)) {
		some := make([]event.Event, len(places))
		for i, place := range places {
			some[i] = events[place]
		}
		losers, err := v.outranked(ctx, through, entry.Horizon(agreed), some)
		if err != nil {
			return nil, err
		}
		for _, i := range losers {
			positions = append(positions, places[i])
		}
	}
	return positions, nil
}

// eventsInAContest returns how many take a quarter as much as a replica's counters, which the node has to spare.
func eventsInAContest(memory int64, defs *feature.Set) int {
	const usualBytes, least = 4 << 10, 256 // of an event with its earlier copy
	return int(max(memory/4/usualBytes, least)) / defs.Width()
}

// mayBeLogged returns the positions of the events of which the log may have a copy, up to an entry.
// The tiers' filters clear nearly all others, once the stream has passed that entry's rows.
func (v View) mayBeLogged(through uint64, events []event.Event) (positions []int, _ error) {
	err := v.open.Rows(v.snapshot.Runs.Covering(through).Through()+1, through, func(uint64, *event.Row) error { return entry.ErrEnough })
	unstreamed := errors.Is(err, entry.ErrEnough)
	if err != nil && !unstreamed {
		return nil, err
	}
	probes, memory := make([]ids.Probe, len(events)), v.snapshot.Rules.Defs.LongestIDMemory()
	for i := range events {
		e := &events[i]
		probes[i] = ids.Probe{ID: ids.Key(e.Copy.ID()), Need: ids.Need{First: e.Time - memory, Last: e.Time + memory}}
	}
	var prober tiers.Prober
	prober.Use(v.snapshot.IDs.Covering(through))
	prober.Probe(probes)
	for i := range probes {
		if probes[i].Maybe || unstreamed {
			positions = append(positions, i)
		}
	}
	return positions, nil
}

func (v View) outranked(ctx context.Context, through uint64, horizon int64, events []event.Event) ([]int, error) {
	c := newContest(v.snapshot.Rules, v.shard, horizon, events)
	sought := c.sought()
	older, err := v.snapshot.IDs.Covering(through).Copies(v.snapshot.Log, sought)
	if err != nil {
		return nil, err
	}
	var row event.Row
	hasNames := map[event.Hash]bool{}
	for i := range older {
		hasNames[sought[i].ID] = older[i].HasNames
		for _, found := range older[i].Copies {
			if _, err := row.Decode(found.Row); err == nil && found.Index <= through {
				c.meet(&row)
			}
		}
	}
	step := v.pacer(ctx)
	meet := func(_ uint64, row *event.Row) error {
		c.meet(row)
		return step()
	}
	if err := v.open.Rows(v.snapshot.Runs.Covering(through).Through()+1, through, meet); err != nil {
		return nil, err
	}
	// Of an id with many copies the tiers name only those that count, so only the log tells whether a loser is stored already.
	earliest := int64(math.MaxInt64)
	for _, i := range c.losers() {
		if hasNames[events[i].Copy.ID()] {
			earliest = min(earliest, events[i].Time-v.snapshot.Rules.Defs.LongestIDMemory())
		}
	}
	if earliest != math.MaxInt64 {
		err = v.open.Rows(v.open.LastBefore(earliest-loggedEarly, 0, through)+1, through, meet)
	}
	return c.losers(), err
}

// A tie is one counter's copies of an id.
type tie struct {
	id, key event.Hash
	feature *feature.Feature
}

// A bid is what one copy brings to a tie.
type bid struct {
	tie
	claim feature.Claim
}

// A contest compares some events with the copies that it meets.
type contest struct {
	rules *record.Rules
	bids  [][]bid                    // by event
	names map[event.Hash][]ids.Names // by id: those under which the tiers may list its copies

	met map[tie][]feature.Claim

	changes []record.Change
}

func newContest(rules *record.Rules, shard routing.ShardID, horizon int64, events []event.Event) *contest {
	c := &contest{rules: rules, names: map[event.Hash][]ids.Names{}, met: map[tie][]feature.Claim{}}
	for _, e := range events {
		row, id := event.Row{Groups: rules.Defs.Affected(&e, horizon) &^ elsewhere(rules.Defs, shard, &e), Event: e}, e.Copy.ID()
		row.Event.Version = rules.Defs.Version
		c.bids = append(c.bids, c.bidsOf(&row))
		for i := range c.changes {
			c.names[id] = append(c.names[id], ids.NamesNear(&row.Event, &c.changes[i]))
		}
	}
	return c
}

// elsewhere returns the groups in which an event's key is another shard's. If such a key was once this shard's,
// the log still has its copies from then, but none of the later ones.
// It returns none for an event from before the last move: that import asks the former shard, about those very copies.
func elsewhere(defs *feature.Set, shard routing.ShardID, e *event.Event) (groups event.GroupMask) {
	ranges := defs.Routing.Reads()
	if ranges == nil || e.Version < defs.Routing.SwitchedIn {
		return 0
	}
	for _, group := range defs.Groups {
		if e.Present()&group.ByMask == group.ByMask && ranges.ShardOf(group.Route(e).Hi) != shard {
			groups |= 1 << group.Slot
		}
	}
	return groups
}

func (c *contest) sought() (all []ids.Sought) {
	for id, names := range c.names {
		all = append(all, ids.SoughtNear(id, names...))
	}
	slices.SortFunc(all, func(a, b ids.Sought) int { return a.ID.Compare(b.ID) })
	return all
}

func (c *contest) bidsOf(row *event.Row) (bids []bid) {
	c.changes = c.rules.AppendChanges(c.changes[:0], row)
	for _, change := range c.changes {
		for m := change.Claimed(); m != 0; m &= m - 1 {
			f := change.Shape.Group.Features[bits.TrailingZeros8(m)]
			if f.TellsCopiesApart() && !f.Hidden {
				bids = append(bids, bid{tie{row.Event.Copy.ID(), change.Key, f}, change.Claim(f)})
			}
		}
	}
	return bids
}

func (c *contest) meet(row *event.Row) {
	if _, wanted := c.names[row.Event.Copy.ID()]; !wanted {
		return
	}
	for _, b := range c.bidsOf(row) {
		c.met[b.tie] = append(c.met[b.tie], b.claim)
	}
}

// loses reports whether a bid is outranked, and is more than another time for a copy that has been met.
func (c *contest) loses(b bid) bool {
	own, met := &b.claim, c.met[b.tie]
	if len(met) == 0 {
		return false
	}
	claims := []*feature.Claim{own}
	for i := range met {
		claims = append(claims, &met[i])
	}
	repeats := func(other *feature.Claim) bool {
		return other != own && other.Revision == own.Revision && other.SameValue(own)
	}
	for ranked := range feature.EventsOf(b.feature, claims, func(claim *feature.Claim) feature.Claim { return *claim }) {
		if slices.Contains(ranked, own) {
			return c.rules.Outranks(b.feature, ranked[0], own) && !slices.ContainsFunc(ranked, repeats)
		}
	}
	return false
}

func (c *contest) losers() (positions []int) {
	for i, bids := range c.bids {
		if slices.ContainsFunc(bids, c.loses) {
			positions = append(positions, i)
		}
	}
	return positions
}
