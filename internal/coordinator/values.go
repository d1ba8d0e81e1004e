package coordinator

import (
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/transport/wire"
)

// takeValues is given the age of stale values. These two special ages mark values that aren't old.
const (
	exactValues time.Duration = -1
	// coveredValuesOnly count all that was acknowledged before their call began. But attempts that no majority has
	// stored can't see each other, so no limit holds for their values.
	coveredValuesOnly time.Duration = 0
)

// takeCovered is takeValues for covered values. If their replica doubts that its cluster is still the active one, they may
// lack another cluster's events, and the calls keep that doubt for flagDoubt.
func (f *frame) takeCovered(values []byte, age, doubt time.Duration) error {
	for i := 0; doubt != 0 && i < len(f.rows); i++ {
		if r := &f.rows[i]; r.call != nil && r.part.lacking != 0 {
			r.call.doubt = max(r.call.doubt, doubt)
		}
	}
	return f.takeValues(values, age)
}

// takeValues gives the frame's calls the values that they lack. Stale ones have the age that their replica gave.
func (f *frame) takeValues(values []byte, age time.Duration) error {
	var figures wire.Figures
	var numbers [feature.GroupSize]int64
	in := codec.NewReader(values)
	for in.Len() > 0 {
		figures.Read(&in)
		group := f.defs.Group(figures.Slot)
		if group == nil || figures.Row >= len(f.rows) {
			return codec.ErrMalformed
		}
		for i := 0; i < len(group.Features) && !figures.Gone; i++ {
			numbers[i] = in.Varint()
		}
		r, slot := &f.rows[figures.Row], event.GroupMask(1)<<figures.Slot
		if in.Err() != nil || r.call == nil || r.part.lacking&slot == 0 {
			continue
		}
		r.call.Duplicate = r.call.Duplicate || figures.Duplicate
		r.call.Outranked = r.call.Outranked || figures.Outranked
		switch {
		case age == exactValues && !r.early && r.call.both.groups&slot != 0:
			r.part.lacking &^= slot
			r.call.recordSide(group, &figures, &numbers)
		case age == exactValues && !r.early:
			r.part.lacking &^= slot
			r.call.record(group, &figures, &numbers, answer.Value{Status: answer.OK})
			if group.Switching {
				r.call.recordSwitching(group, &figures, &numbers)
			}
		case r.call.both.halfRead&slot != 0:
		case r.part.stale&slot == 0 || age <= 0:
			r.part.stale |= slot
			r.call.record(group, &figures, &numbers, answer.Value{Status: answer.Stale, Age: max(age, coveredValuesOnly)})
		}
	}
	return in.Err()
}

// record writes a group's values, each a copy of like with its figure.
func (c *Call) record(group *feature.Group, figures *wire.Figures, numbers *[feature.GroupSize]int64, like answer.Value) {
	if c.standsIn {
		return
	}
	usual := like.Status == answer.OK && figures.Empty|figures.Erasing|figures.Unsure|figures.Overflow == 0 && !figures.Gone
	for bit, f := range group.Features {
		number := numbers[bit%feature.GroupSize]
		switch {
		case f.Hidden:
		case figures.Gone:
			c.Values.Set(f.Index, answer.Value{Status: answer.Unavailable, Reason: answer.CatchingUp})
		case !f.Whole(c.AsOf):
			c.Values.Set(f.Index, answer.Value{Status: answer.Unavailable, Reason: answer.Backfilling, Progress: c.Map.Features.Percent(f, c.AsOf)})
		case usual:
			c.Values.SetOK(f.Index, f.Kind.Served(number, c.AsOf))
		default:
			c.Values.Set(f.Index, c.valueOf(f, figures.Reading(bit, number), like))
		}
	}
	if len(figures.Chosen) > 0 {
		c.recordChosen(group, figures)
	}
}

// valueOf returns a copy of like with one feature's number, unless its replica has flagged that.
func (c *Call) valueOf(f *feature.Feature, r wire.Reading, like answer.Value) answer.Value {
	switch {
	case r.Erasing:
		return answer.Value{Status: answer.Unavailable, Reason: answer.Erasing}
	case r.Unsure:
		return answer.Value{Status: answer.Unavailable, Reason: answer.Correcting}
	case r.Overflow:
		return answer.Value{Status: answer.Unavailable, Reason: answer.Overflow}
	case r.Empty:
		like.Empty = true
	default:
		like.Value = f.Kind.Served(r.Number, c.AsOf)
	}
	return like
}

func (c *Call) eachFeature(groups event.GroupMask, visit func(index int)) {
	for m := groups; m != 0; m &= m - 1 {
		for _, f := range c.Map.Features.Group(m.First()).Features {
			if !f.Hidden {
				visit(f.Index)
			}
		}
	}
}

func (c *Call) flag(groups event.GroupMask, value answer.Value) {
	c.eachFeature(groups, func(index int) { c.Values.Set(index, value) })
}

// salvage gives an unresolved part the best values that its replies allow.
func (seen *view) salvage(call *Call, p *part, now time.Duration) {
	for _, s := range call.seats {
		s.frame.takeKeptAsStale()
	}
	reason := p.refusal.Reason()
	call.flagIfOnlyOnTakers(p, reason, now)
	call.flagIfFormerGroupUnread(p, reason, now)
	call.eachFeature(p.lacking&p.stale, func(index int) {
		if v := call.Values.At(index); v.Status == answer.Stale {
			v.Age, v.Reason = max(v.Age+now-call.began, time.Millisecond), reason
			call.Values.Set(index, v)
		}
	})
	missing := p.lacking &^ p.stale
	if s := seen.shard(p.Shard); missing != 0 {
		if s.troubleSince == 0 && call.started() {
			s.troubleSince = call.began
		}
		call.flag(missing, answer.Value{Status: answer.Unavailable, Age: s.troubleFor(now), Reason: reason})
	}
}

func (f *frame) takeKeptAsStale() {
	for ; f.salvaged < len(f.covered); f.salvaged++ {
		kept := &f.covered[f.salvaged]
		_ = f.takeCovered(kept.values, coveredValuesOnly, kept.doubt) // the rest of malformed ones is as good as lost
	}
}
