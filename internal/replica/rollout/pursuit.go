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
	from, goal uint64 // the present round is the entries after one, and up to the other
	beganAt    time.Duration
	ended      bool
	former     time.Duration // what the round before took, or zero
	// level says that a round was short, or that rounds no longer get shorter. They go on until all givers are level.
	level bool
}

// next returns the goal, given how far the rows have been taken, and how far the log is saved.
func (p *pursuit) next(now time.Duration, taken, saved uint64) uint64 {
	switch took := now - p.beganAt; {
	case p.goal == 0 || p.ended:
	case taken >= p.goal:
		p.level = p.level || took <= shortRound || p.losesGround(took, taken)
		p.former, p.ended = took, true
	case took > max(p.former/4, shortRound): // its pace shows by now, and going on would only leave more for later
		p.level = p.level || p.losesGround(took, taken)
	}
	if p.goal == 0 || p.ended && now-p.beganAt >= shortRound {
		p.from, p.goal, p.beganAt, p.ended = taken, saved, now, false
	}
	return p.goal
}

// losesGround reports that the round, at its pace so far, takes over three quarters as long as the one before.
func (p *pursuit) losesGround(took time.Duration, taken uint64) bool {
	done := float64(min(taken, p.goal)-min(p.from, p.goal)) / float64(p.goal-min(p.from, p.goal-1))
	return p.former != 0 && took.Seconds() > done*p.former.Seconds()*3/4
}

func (r *Rollout) pursues() bool {
	routes := &r.Defs.Routing
	return routes.Step == routing.Sending && r.backfill.End != 0 && (routes.Retires(r.Shard) || routes.Gives(r.Shard))
}

func (r *Rollout) pursue() {
	b := r.backfill
	if r.Group.Leading() && r.Saved >= b.End {
		p := r.replayerOf(replayedStep)
		r.replay(replayedStep, b.Through, p.pursuit.next(r.Host.Now(), max(p.through, b.Through), r.Saved))
	}
}
