package copying

import (
	"errors"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// A message that has had no answer is sent again after askAgainAfter.
	askAgainAfter = time.Second
	// freshFor is how long a loan is used if a new one would do as well. The lender keeps its runs meanwhile.
	freshFor = 30 * time.Second
)

// A Borrower asks its lender for loans, and has a round for each.

// turnTo asks a peer for its first loan.
func (b *Borrower) turnTo(peer cluster.NodeID) {
	b.from, b.heardAt = peer, b.Host.Now()
	b.renew()
}

// askAgain repeats whatever has had no answer.
func (b *Borrower) askAgain(now time.Duration) {
	if b.round != nil {
		b.round.wantAgain(now)
	} else if b.askedAt == 0 || now-b.askedAt > askAgainAfter {
		b.ask()
	}
}

// renew asks for a new loan.
func (b *Borrower) renew() {
	b.renewSoon()
	b.ask()
}

// renewSoon leaves that to askAgain.
func (b *Borrower) renewSoon() {
	b.endRound()
	b.asked, b.askedAt = head{}, b.Host.Now()
}

func (b *Borrower) ask() {
	if b.asked == (head{}) {
		b.loans++
		b.asked.number = b.loans
	}
	position := b.Raft.Position()
	b.askedAt = b.Host.Now()
	b.Send(b.from, ask{b.asked, position.Last, position.LastTerm})
}

func (b *Borrower) endRound() {
	b.offered = nil
	if b.round != nil {
		b.round.end()
		b.round = nil
	}
}

func (b *Borrower) leaveLender() {
	if b.from != 0 && b.asked != (head{}) {
		b.Send(b.from, returned{b.asked})
	}
	b.endRound()
	b.from, b.asked = 0, head{}
}

// run takes no thread from the stream, though its work gives way as that does.
func (b *Borrower) run(work func() error, done func(error)) {
	b.jobs++
	b.open.Jobs.Run(host.Urgent, work, func(err error) {
		b.jobs--
		done(err)
		b.beginRoundIfDue()
	})
}

// Receive takes a peer's message, and passes over a borrower's.
func (b *Borrower) Receive(from cluster.NodeID, m Message) {
	if from != b.from {
		return
	}
	switch m := m.(type) {
	case offer:
		if m.head == b.asked && b.round == nil {
			b.heardAt, b.offered = b.Host.Now(), m.Copy
			b.beginRoundIfDue()
		}
	case chunk:
		if m.head == b.asked && b.round != nil {
			b.heardAt = b.Host.Now()
			b.round.take(m)
		}
	case refusal:
		if m.head == b.asked && m.why == outdated {
			b.heardAt = b.Host.Now()
			b.renew()
		} else if m.head == b.asked {
			b.refused(m.why)
		}
	}
}

// failedAt follows an error in one of a round's files.
func (b *Borrower) failedAt(file int, err error) {
	b.Log.Warn("can't copy a peer's file", "node", b.from, "error", err)
	if !errors.Is(err, vfs.ErrDamaged) {
		b.stop()
		return
	}
	b.Send(b.from, complaint{b.asked, file})
	b.asked = head{} // the lender needs the loan for its own check
	b.giveUp()
}
