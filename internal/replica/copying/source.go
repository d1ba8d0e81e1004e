package copying

import (
	"errors"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// A message that has had no answer is sent again after askAgainAfter.
	askAgainAfter = time.Second
	// freshFor is how long a loan is used if a new one would do as well. The lender keeps its runs meanwhile.
	freshFor = 30 * time.Second
)

// A source is one peer from which a borrower gathers files. It asks for loans, and has a round for each.
type source struct {
	*core.Core
	open *files.Set
	user sourceUser

	from    cluster.NodeID // zero while it rests
	asked   head           // for the latest loan
	askedAt time.Duration
	heardAt time.Duration // of the lender's last answer
	loans   uint64        // the number of the latest, which starts from the time

	gathered int64       // bytes, as far as it knows
	round    *round      // nil while it asks for a loan
	offered  *files.Copy // while the jobs of the round before are ending
	jobs     int         // that use its folder, of any round
}

// A sourceUser decides which files a source gathers, and what follows.
type sourceUser interface {
	// plan takes a loan whose round begins, and gives it its Dir. It returns the files that may be wanted, in order.
	plan(*files.Copy) []int
	// started follows once the round knows which of those it lacks. It reports whether to go on.
	started(*round) bool
	// spares reports that a file needn't be fetched after all.
	spares(r *round, file int) bool
	// completed follows a round that has every file which it wasn't spared.
	completed(*round)
	// refused takes the lender's reason, unless a new loan would do.
	refused(reason)
	// failedFile follows an error in one of a round's files, which is the lender's fault if it is damage.
	failedFile(damage bool)
}

func (s *source) init(c *core.Core, user sourceUser) {
	*s = source{Core: c, open: c.Files, user: user, heardAt: c.Host.Now(), loans: uint64(c.Host.Wall()) << 10}
}

// turnTo asks a peer for its first loan.
func (s *source) turnTo(peer cluster.NodeID) {
	s.from, s.heardAt = peer, s.Host.Now()
	s.renew()
}

// askAgain repeats whatever has had no answer.
func (s *source) askAgain(now time.Duration) {
	if s.round != nil {
		s.round.wantAgain(now)
	} else if s.askedAt == 0 || now-s.askedAt > askAgainAfter {
		s.ask()
	}
}

// renew asks for a new loan.
func (s *source) renew() {
	s.renewSoon()
	s.ask()
}

// renewSoon leaves that to askAgain.
func (s *source) renewSoon() {
	s.endRound()
	s.asked, s.askedAt = head{}, s.Host.Now()
}

func (s *source) ask() {
	if s.asked == (head{}) {
		s.loans++
		s.asked.number = s.loans
	}
	position := s.Raft.Position()
	s.askedAt = s.Host.Now()
	s.Send(s.from, ask{s.asked, position.Last, position.LastTerm})
}

func (s *source) endRound() {
	s.offered = nil
	if s.round != nil {
		s.round.end()
		s.round = nil
	}
}

func (s *source) leaveLender() {
	if s.from != 0 && s.asked != (head{}) {
		s.Send(s.from, returned{s.asked})
	}
	s.endRound()
	s.from, s.asked = 0, head{}
}

// run takes no thread from the stream, though its work gives way as that does.
func (s *source) run(work func() error, done func(error)) {
	s.jobs++
	s.open.Jobs.Run(host.Urgent, work, func(err error) {
		s.jobs--
		done(err)
		s.beginRoundIfDue()
	})
}

func (s *source) receive(from cluster.NodeID, m Message) {
	if from != s.from {
		return
	}
	switch m := m.(type) {
	case offer:
		if m.head == s.asked && s.round == nil {
			s.heardAt, s.offered = s.Host.Now(), m.Copy
			s.beginRoundIfDue()
		}
	case chunk:
		if m.head == s.asked && s.round != nil {
			s.heardAt = s.Host.Now()
			s.round.take(m)
		}
	case refusal:
		if m.head == s.asked && m.why == outdated {
			s.heardAt = s.Host.Now()
			s.renew()
		} else if m.head == s.asked {
			s.user.refused(m.why)
		}
	}
}

// failedAt follows an error in one of a round's files.
func (s *source) failedAt(file int, err error) {
	s.Log.Warn("can't copy a peer's file", "node", s.from, "error", err)
	damage := errors.Is(err, vfs.ErrDamaged)
	if damage {
		s.Send(s.from, complaint{s.asked, file})
		s.asked = head{} // the lender needs the loan for its own check
	}
	s.user.failedFile(damage)
}
