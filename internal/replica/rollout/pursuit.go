package rollout

import (
	"time"

	"example.com/velocity/internal/model/routing"
)

// Calls wait for a taker once double writes begin, so little should be left to copy by then. During routing.Sending a giver therefore
// goes on past its drain, in rounds. Each offers what was logged during the one before.

// shortRound is how often a giver that has caught up offers what is new.
const shortRound = time.Second

// A pursuit is a leader's rounds.
type pursuit struct {
	after, goal uint64 // the present round has the entries between them
	beganAt     time.Duration
	ended       bool
	former      time.Duration // what the round before took, or zero
	// level says that a round was short, or that rounds no longer get shorter. They go on until all givers are level.
	level bool
}

// next returns the goal, given how far the rows have been taken, and how far the log is saved.
func (p *pursuit) next(now time.Duration, taken, saved uint64) uint64 {
	if took := now - p.beganAt; p.goal != 0 && !p.ended {
		p.level = p.level || p.gainsLittle(took, taken)
		if taken >= p.goal {
			p.level, p.former, p.ended = p.level || took <= shortRound, took, true
		}
	}
	if p.goal == 0 || p.ended && now-p.beganAt >= shortRound {
		p.after, p.goal, p.beganAt, p.ended = p.goal, saved, now, false
	}
	return p.goal
}

// gainsLittle reports that, at its pace so far, the round takes nearly as long as the one before. Its beginning is too little to go by.
func (p *pursuit) gainsLittle(took time.Duration, taken uint64) bool {
	if p.former == 0 || took <= max(p.former/4, shortRound) {
		return false
	}
	done := float64(min(taken, p.goal)-p.after+1) / float64(p.goal-p.after+1)
	return took.Seconds() > done*p.former.Seconds()*3/4
}

func (r *Rollout) pursues() bool {
	routes := &r.Defs.Routing
	return routes.Step == routing.Sending && r.backfill.End != 0 && routes.OffersRows() && (routes.Retires(r.Shard) || routes.Gives(r.Shard))
}

func (r *Rollout) pursue() {
	b := r.backfill
	if r.Raft.Leading() && r.Saved >= b.End {
		p := r.replayerOf(replayedStep)
		r.replay(replayedStep, b.Through, p.pursuit.next(r.Host.Now(), max(p.through, b.Through), r.Saved))
	}
}
