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

// A quorum is replies from different seats that agree on who holds them.
type quorum struct {
	replies [cluster.MaxSeats]*reply
	size    int
}

// A search looks for a majority of replies that share some flags.
type search struct {
	quorum
	candidates   []reply
	mask, wanted wire.AnswerFlags
}

func (s *search) admits(r *reply) bool {
	if r.Shard != s.replies[0].Shard || r.flags&s.mask != s.wanted {
		return false
	}
	for _, member := range s.replies[:s.size] {
		if !member.Agrees(&r.Standing) {
			return false
		}
	}
	return true
}

// find tries each majority that holds the replies chosen so far, until accept takes one.
func (s *search) find(from int, accept func(quorum) bool) bool {
	if s.size >= cluster.Majority(int(s.replies[0].Seats)) {
		return accept(s.quorum)
	}
	for i := from; i < len(s.candidates); i++ {
		if r := &s.candidates[i]; s.admits(r) {
			s.replies[s.size] = r
			s.size++
			found := s.find(i+1, accept)
			s.size--
			if found {
				return true
			}
		}
	}
	return false
}

// searchWith looks among the replies that have the same flags under mask as one that must be part of the quorum.
func searchWith(call *Call, member *reply, mask wire.AnswerFlags) search {
	return search{quorum{[cluster.MaxSeats]*reply{member}, 1}, call.replies, mask, member.flags & mask}
}

func (c *Coordinator) storedOnMajority(call *Call, newest *reply) bool {
	s := searchWith(call, newest, wire.Stored)
	return s.find(0, func(quorum) bool { return true })
}

// resolve fills in a part's values from a majority that includes one reply, if they fit together.
func (c *Coordinator) resolve(call *Call, p *part, member *reply, needed wire.AnswerFlags) bool {
	s := searchWith(call, member, needed|wire.Settled)
	return s.find(0, func(q quorum) bool { return c.merge(call, p, &q, answer.Value{Status: answer.OK}) })
}

// merge writes the part's values, each a copy of like with its figure. On failure it leaves some behind.
func (c *Coordinator) merge(call *Call, p *part, q *quorum, like answer.Value) bool {
	var readers [cluster.MaxSeats]codec.Reader
	for i, r := range q.replies[:q.size] {
		readers[i] = codec.NewReader(call.snapshots[r.start:r.end])
	}
	defs := call.Map.Features
	for m := p.Families; m != 0; m &= m - 1 {
		family, dropped := defs.Family(m.First()), false
		var replies [cluster.MaxSeats]snapshot.Reply
		for i, r := range q.replies[:q.size] {
			replies[i] = snapshot.Reply{Applied: r.Applied, Data: wire.ReadSized(&readers[i]), Shared: r.shared}
			dropped = dropped || len(replies[i].Data) == 0
		}
		if dropped {
			call.flag(family, answer.Value{Status: answer.Unavailable, Reason: answer.CatchingUp})
			continue
		}
		var scored *feature.Fact
		if call.Write {
			c.scored = family.Fact(&call.decoded)
			scored = &c.scored
		}
		var result snapshot.Result
		if fits, err := c.merger.Merge(family, call.AsOf, scored, defs.IDMemory, replies[:q.size], &result); !fits || err != nil {
			return false
		}
		call.record(family, &result, like)
	}
	return true
}

func (c *Call) record(family *feature.Family, result *snapshot.Result, like answer.Value) {
	c.Duplicate = c.Duplicate || result.Duplicate
	for bit, f := range family.Features {
		if f.Hidden {
			continue
		}
		value := &c.Values[f.Index]
		*value = like
		value.Value, value.Empty = result.Values[bit], result.Empty>>bit&1 != 0
		if !f.Whole(c.AsOf) {
			*value = c.backfilling(f)
		} else if result.Overflow>>bit&1 != 0 {
			*value = answer.Value{Status: answer.Unavailable, Reason: answer.Overflow}
		}
	}
}

func (c *Call) flag(family *feature.Family, value answer.Value) {
	for _, f := range family.Features {
		if !f.Hidden {
			c.Values[f.Index] = value
		}
	}
}

// salvage gives an unresolved part the best values that its replies allow.
func (c *Coordinator) salvage(call *Call, p *part, now time.Duration) {
	var freshest *reply
	for i := range call.replies {
		r := &call.replies[i]
		if r.Shard != p.Shard || r.flags&wire.Snapshots == 0 {
			continue
		}
		// A majority gives exact values even if it didn't store the event, though not in the order that strict promises.
		if (!call.Strict || !call.Write) && !p.stored && c.resolve(call, p, r, wire.Snapshots) {
			return
		}
		if r.flags&wire.Settled == 0 && r.Age != 0 && (freshest == nil || r.Age < freshest.Age) {
			freshest = r
		}
	}
	reason := p.refusal.Reason()
	if freshest != nil {
		alone := quorum{[cluster.MaxSeats]*reply{freshest}, 1}
		if c.merge(call, p, &alone, answer.Value{Status: answer.Stale, Age: freshest.Age + now - call.began, Reason: reason}) {
			return
		}
	}
	view := &c.shards[p.Shard]
	if view.troubleSince == 0 && call.position >= 0 {
		view.troubleSince = call.began
	}
	value := answer.Value{Status: answer.Unavailable, Reason: reason}
	if view.troubleSince != 0 {
		value.Age = now - view.troubleSince
	}
	call.flagPart(p, value)
}

func (c *Call) flagPart(p *part, value answer.Value) {
	for m := p.Families; m != 0; m &= m - 1 {
		c.flag(c.Map.Features.Family(m.First()), value)
	}
}
