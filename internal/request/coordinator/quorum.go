package coordinator

import (
	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

// A quorum is replies from different seats that agree on who holds them.
type quorum struct {
	replies [cluster.MaxSeats]*reply
	size    int
}

func alone(r *reply) quorum { return quorum{replies: [cluster.MaxSeats]*reply{r}, size: 1} }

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
func (s *search) find(from int, accept func() bool) bool {
	if s.size >= cluster.Majority(int(s.replies[0].Seats)) {
		return accept()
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

// begin looks among the replies that have the same flags under mask as one that must be part of the quorum.
func (s *search) begin(call *Call, member *reply, mask wire.AnswerFlags) {
	s.replies[0], s.size, s.candidates, s.mask, s.wanted = member, 1, call.replies, mask, member.flags&mask
}

func storedOnMajority(call *Call, newest *reply) bool {
	var s search
	s.begin(call, newest, wire.Stored)
	return s.find(0, func() bool { return true })
}

var exact = answer.Value{Status: answer.OK}

// resolve fills in a part's values from a majority that includes one reply, if they fit together.
func (c *Coordinator) resolve(call *Call, p *part, member *reply, needed wire.AnswerFlags, like *answer.Value) bool {
	mask := needed | wire.Settled
	if call.Strict {
		mask |= firstRoundFlags
	}
	var s search
	s.begin(call, member, mask)
	return s.find(0, func() bool { return c.merge(call, p, &s.quorum, like) })
}

// resolveKept is resolve for any majority of the complete replies that a call has kept.
func (c *Coordinator) resolveKept(call *Call, p *part) bool {
	needed := call.needed()
	for i := range call.replies {
		if r := &call.replies[i]; r.Shard == p.Shard && r.flags&needed == needed && c.resolve(call, p, r, needed, &exact) {
			return true
		}
	}
	return false
}
