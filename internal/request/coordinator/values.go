package coordinator

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/snapshot"
	"example.com/velocity/internal/request/wire"
)

// merge writes the part's values, each a copy of like with its figure. On failure it leaves some behind.
func (c *Coordinator) merge(call *Call, p *part, q *quorum, like *answer.Value) bool {
	var readers [cluster.MaxSeats]codec.Reader
	for i, r := range q.replies[:q.size] {
		readers[i] = codec.NewReader(r.snapshots)
	}
	var replies [cluster.MaxSeats]snapshot.Reply
	defs := call.Map.Features
	for m := p.Families; m != 0; m &= m - 1 {
		family, dropped := defs.Family(m.First()), false
		for i, r := range q.replies[:q.size] {
			replies[i].Applied, replies[i].Data = r.Applied, wire.ReadSized(&readers[i])
			dropped = dropped || len(replies[i].Data) == 0
		}
		if dropped {
			call.flag(family, answer.Value{Status: answer.Unavailable, Reason: answer.CatchingUp})
			continue
		}
		var scored *feature.Fact
		if call.Write {
			family.PutFact(&c.scored, &call.decoded)
			scored = &c.scored
		}
		var result snapshot.Result
		fits, err := c.merger.Merge(family, call.AsOf, scored, defs.IDMemory, replies[:q.size], &result)
		if !fits || err != nil {
			p.awaitsPieces = p.awaitsPieces || c.merger.AwaitsPieces() && !call.Strict
			return false
		}
		call.record(family, &result, like)
	}
	return true
}

func (c *Call) record(family *feature.Family, result *snapshot.Result, like *answer.Value) {
	c.Duplicate = c.Duplicate || result.Duplicate
	usual := like.Status == answer.OK && result.Empty|result.Doubtful|result.Overflow == 0
	for bit, f := range family.Features {
		switch {
		case f.Hidden:
		case !f.Whole(c.AsOf):
			c.Values.Set(f.Index, c.backfilling(f))
		case usual:
			c.Values.SetOK(f.Index, result.Values[bit])
		case result.Doubtful>>bit&1 != 0:
			c.Values.Set(f.Index, answer.Value{Status: answer.Unavailable, Reason: answer.Erasing})
		case result.Overflow>>bit&1 != 0:
			c.Values.Set(f.Index, answer.Value{Status: answer.Unavailable, Reason: answer.Overflow})
		default:
			value := *like
			value.Value, value.Empty = result.Values[bit], result.Empty>>bit&1 != 0
			c.Values.Set(f.Index, value)
		}
	}
}

func (c *Call) flag(family *feature.Family, value answer.Value) {
	for _, f := range family.Features {
		if !f.Hidden {
			c.Values.Set(f.Index, value)
		}
	}
}

// salvage gives an unresolved part the best values that its replies allow.
func (c *Coordinator) salvage(call *Call, p *part, now time.Duration) {
	reason := p.refusal.Reason()
	anyMajorityWillDo, fromMajority := !p.stored && !call.twoRounds(), exact
	if call.Write { // attempts that no majority stored can't see each other, so no limit holds for their values
		fromMajority = answer.Value{Status: answer.Stale, Age: max(now-call.began, time.Millisecond), Reason: reason}
	}
	var freshest *reply
	for i := range call.replies {
		r := &call.replies[i]
		if r.Shard != p.Shard || r.flags&wire.Snapshots == 0 {
			continue
		}
		if anyMajorityWillDo && c.resolve(call, p, r, wire.Snapshots, &fromMajority) {
			return
		}
		if r.flags&wire.Settled == 0 && r.Age != 0 && (freshest == nil || r.Age < freshest.Age) {
			freshest = r
		}
	}
	if freshest != nil {
		q := alone(freshest)
		stale := answer.Value{Status: answer.Stale, Age: freshest.Age + now - call.began, Reason: reason}
		if c.merge(call, p, &q, &stale) {
			return
		}
	}
	view := &c.shards[p.Shard]
	if view.troubleSince == 0 && call.started() {
		view.troubleSince = call.began
	}
	call.flagPart(p, answer.Value{Status: answer.Unavailable, Age: view.troubleFor(now), Reason: reason})
}

func (c *Call) flagPart(p *part, value answer.Value) {
	for m := p.Families; m != 0; m &= m - 1 {
		c.flag(c.Map.Features.Family(m.First()), value)
	}
}

// backfilling is the value of a feature that lacks part of its window.
func (c *Call) backfilling(f *feature.Feature) answer.Value {
	return answer.Value{Status: answer.Unavailable, Reason: answer.Backfilling, Progress: c.Map.Features.Percent(f, c.AsOf)}
}
