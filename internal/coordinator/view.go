package coordinator

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// A view is what a coordinator has lately seen of the cluster, and so which calls are worth going on with.
type view struct {
	layout *cluster.Map
	nodes  nodes
	shards []*shard    // by id
	busy   func() bool // many calls are in flight
}

func (v *view) reaches(id cluster.ShardID, now time.Duration) bool {
	return v.nodes.canReachMajority(v.placement(id), now)
}

// A shard is what the coordinator has lately seen of one shard.
type shard struct {
	troubleSince time.Duration // zero while its last call went well
	// unwritableSince is zero while its last write went well. A shard that can't store may still answer reads.
	unwritableSince time.Duration
	// filling has the frames that take more rows, by caller and then by kind. A shard may decline one caller's and take another's.
	filling      [][wire.Recall + 1]*frame
	answered     time.Duration // when the latest frame that has resolved a part was made
	askedAgainAt time.Duration // when it was last sent a part that it had left unanswered
	doors        shardDoors
}

func (v *view) shard(id cluster.ShardID) *shard {
	for int(id) >= len(v.shards) {
		v.shards = append(v.shards, nil)
	}
	if v.shards[id] == nil {
		v.shards[id] = new(shard)
	}
	return v.shards[id]
}

// nowhere is the placement of a shard that only a call's own map has. The call fails there, and goes on under a later map.
var nowhere cluster.Shard

func (v *view) placement(id cluster.ShardID) *cluster.Shard {
	return cmp.Or(v.layout.Shard(id), &nowhere)
}

func (s *shard) fillingOf(caller int) *[wire.Recall + 1]*frame {
	for caller >= len(s.filling) {
		s.filling = append(s.filling, [wire.Recall + 1]*frame{})
	}
	return &s.filling[caller]
}

// troubleFor returns how long the shard's calls have gone badly, or zero.
func (s *shard) troubleFor(now time.Duration) time.Duration {
	if s.troubleSince == 0 {
		return 0
	}
	return max(now-s.troubleSince, 0) // a caller may have read the clock before the trouble began
}

// hopeless reports that waiting for a part would only hold up its caller, or crowd out calls to other shards.
func (v *view) hopeless(call *Call, p *part, now time.Duration) bool {
	if p.refusal == wire.Overloaded {
		return p.askedAt == 0 && call.hurried(now)
	}
	s := v.shard(p.Shard)
	trouble := s.troubleFor(now)
	if call.Write && s.unwritableSince != 0 {
		trouble = max(trouble, now-s.unwritableSince)
	}
	mayStepBack := p.refusal == wire.NotServing && trouble <= stepBackWithin
	crowdsOut := v.busy() && trouble > outagePatience && !mayStepBack
	return p.askedAt == 0 && (crowdsOut || IsOutage(trouble, now-call.began))
}

func (v *view) hasHope(call *Call, now time.Duration) bool {
	return slices.ContainsFunc(call.parts, func(p part) bool { return !p.resolved && !p.recalled && !v.hopeless(call, &p, now) })
}

// seemsLost reports whether to send an unanswered part again. With many calls in flight, the part more likely waits in a
// queue, which repeats would only lengthen. It is then sent again only if a much later frame has been answered, or as the
// shard's one probe in each askSilentAfter.
func (v *view) seemsLost(p *part, now time.Duration) bool {
	s := v.shard(p.Shard)
	queued := v.busy() && v.reaches(p.Shard, now)
	if queued && s.answered < p.askedAt+askSilentAfter/2 && now-s.askedAgainAt < askSilentAfter {
		return false
	}
	s.askedAgainAt = now
	return true
}

func (v *view) awaitsAnswers(call *Call, now time.Duration) bool {
	return !slices.ContainsFunc(call.parts, func(p part) bool {
		return !p.resolved && (p.askedAt == 0 || !v.reaches(p.Shard, now))
	})
}

// refusedAsOutdated reports that a call should start again under later definitions. Any refusal will do, since a part
// remembers only the last, which may come from a replica that knows nothing of them.
func (v *view) refusedAsOutdated(call *Call) bool {
	return slices.ContainsFunc(call.parts, func(p part) bool { return p.refusal != wire.NotRefused }) && call.IsOutdatedBy(v.layout)
}

// excuseShards clears the trouble of the shards that refused a call for its outdated definitions, since the fault was the
// call's.
func (v *view) excuseShards(call *Call) {
	for _, p := range call.parts {
		if p.refusal == wire.OutdatedDefinitions {
			v.shard(p.Shard).troubleSince = 0
		}
	}
}
