package door

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/transport/wire"
)

// A confirmation says that every shard but those it names has stored a frame's events, so that nobody need deliver them.
// A door may say that of its frame only once every part's coordinator has, and it names every shard that any of them did.

// A debt is a joined frame that has yet to be confirmed.
type debt struct {
	confirmation wire.Frame
	targets      wire.Targets
	parts        []wire.FrameID
	waiting      int // of those
	since        time.Duration
}

type owedPart struct {
	debt *debt
	from *Origin
}

type confirmer struct {
	owed   map[wire.FrameID]owedPart
	debts  fifo.Queue[*debt] // the oldest first
	ready  []*debt
	unused []*debt
}

// expect has a frame wait for the confirmation of its new part, unless no other shard has a share of that.
func (c *confirmer) expect(j *joined, p *Part) {
	if !p.AwaitsConfirmation() {
		return
	}
	if j.debt == nil {
		j.debt = new(debt)
		if last := len(c.unused) - 1; last >= 0 {
			j.debt, c.unused = c.unused[last], c.unused[:last]
		}
		confirmation := wire.Frame{Kind: wire.Confirm, Shard: j.Shard, ID: j.ID, Lacking: j.debt.confirmation.Lacking[:0]}
		*j.debt = debt{confirmation: confirmation, targets: j.targets, parts: j.debt.parts[:0], since: p.Now}
		c.debts.Add(j.debt)
	}
	j.debt.parts, j.debt.waiting = append(j.debt.parts, p.ID), j.debt.waiting+1
	c.owed[p.ID] = owedPart{j.debt, p.From}
}

// Confirm takes a coordinator's confirmation. It reports false unless that is of a part for which the door still waits.
func (d *Door) Confirm(id wire.FrameID, lacking []cluster.ShardID, now time.Duration) bool {
	c := &d.confirmer
	owed, isOwed := c.owed[id]
	if !isOwed {
		return false
	}
	delete(c.owed, id)
	owed.from.late = false
	named := &owed.debt.confirmation.Lacking
	for _, shard := range lacking {
		if !slices.Contains(*named, shard) {
			*named = append(*named, shard)
		}
	}
	if owed.debt.waiting--; owed.debt.waiting == 0 {
		c.ready = append(c.ready, owed.debt)
		d.flushSoon(now)
	}
	return true
}

// sendConfirmations must follow the sending of every frame, which may have gained a part since its others were confirmed.
func (d *Door) sendConfirmations(now time.Duration) {
	c := &d.confirmer
	for _, paid := range c.ready {
		if paid.waiting == 0 {
			d.request = Request{Encoded: paid.confirmation.Append(wire.RequestHead{}.Append(d.request.Encoded[:0]))}
			d.send(&paid.targets)
		}
	}
	c.ready = c.ready[:0]
	c.forget(now - wire.ConfirmationWait(d.config.Map()))
}

// forget drops the debts that are paid, and those from before a time, which the replicas no longer wait for.
func (c *confirmer) forget(before time.Duration) {
	const mostUnused = 4096
	for c.debts.Len() > 0 {
		oldest := *c.debts.At(0)
		if oldest.waiting > 0 && oldest.since >= before {
			return
		}
		for i := 0; oldest.waiting > 0 && i < len(oldest.parts); i++ {
			if owed := c.owed[oldest.parts[i]]; owed.debt == oldest {
				owed.from.late = true
				delete(c.owed, oldest.parts[i])
			}
		}
		if c.debts.TakeFirst(); len(c.unused) < mostUnused {
			c.unused = append(c.unused, oldest)
		}
	}
}
