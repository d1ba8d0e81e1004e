package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/request/wire"
)

// A strict write takes two rounds: it is stored on a majority, and only then read from one. The L+1st write to finish
// its first round therefore sees the L before it, whichever replicas answer.

// firstRoundFlags are those of which every kept answer to a first round has one.
const firstRoundFlags = wire.Stored | wire.Declined

func (c *Call) twoRounds() bool { return c.Strict && c.Write }

// markRefused keeps a refusal out of a second round. It may answer the first, from a replica that can't promise Declined.
func (c *Call) markRefused(a *wire.Answer) {
	if c.twoRounds() && a.Flags&wire.Stored == 0 && a.Refusal != wire.NotRefused {
		a.Flags |= wire.Declined
	}
}

func (c *Call) mayResolve(p *part, a *wire.Answer) bool {
	return !c.Strict || !p.settling || a.Flags&wire.Settled != 0
}

// receiveFirstRound takes an answer to a part that is still storing.
func (c *Coordinator) receiveFirstRound(call *Call, p *part, asked *askedNode, a *wire.Answer, now time.Duration) {
	asked.waiting, asked.firm = false, a.Flags&wire.Stored != 0
	asked.holds = asked.holds || asked.firm
	if a.Flags&(wire.Stored|wire.Snapshots) != 0 && c.standing.Seats > 0 {
		newest := c.take(a)
		call.keep(p, newest)
		if asked.firm && storedOnMajority(call, newest) {
			c.beginSecondRound(call, p, now)
			return
		}
	}
	if !asked.firm {
		p.noteRefusal(a.Refusal)
		c.retryLater(call, p, now)
	}
	c.checkFit(call, p, now)
}

// receiveOutOfTurn takes an answer that is too late for the first round, and can't count in the second: it may be too
// early, or come from a replica that lacks the event. A plain write could come first on that one, and see as few.
func (c *Coordinator) receiveOutOfTurn(call *Call, p *part, asked *askedNode, a *wire.Answer, now time.Duration) {
	stored := a.Flags&wire.Stored != 0
	owesSecondRound := stored && !asked.lacks
	asked.holds, asked.lacks = stored, !stored
	if !owesSecondRound {
		asked.waiting = false
		p.noteRefusal(a.Refusal)
		c.retryLater(call, p, now)
	}
}

// beginSecondRound waits a moment for the call's other parts, so that they share a request.
func (c *Coordinator) beginSecondRound(call *Call, p *part, now time.Duration) {
	p.storing, p.stored, p.misfit = false, true, false
	p.askAfresh()
	if slices.ContainsFunc(call.parts, func(other part) bool { return other.storing }) {
		c.retryBy(call, now+firstPause, now)
	} else {
		c.ask(call, now)
	}
}
