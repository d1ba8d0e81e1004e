package membership

import (
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
)

type ballot struct {
	term uint64
	end  logEnd
	// accepted asks the receiver to grant it only if it still has an operator's acceptance, since its beat may be old.
	accepted bool
	// promised has the Raft ids under which the term has been saved. It is empty in the first round.
	promised []uint64
}

func (m ballot) isFirstRound() bool { return len(m.promised) == 0 }

func (m ballot) Append(dst []byte) []byte {
	dst = message.Append(dst, message.BallotKind, m.term, m.end.term, m.end.index, entry.Flag(m.accepted))
	return codec.AppendUvarints(dst, m.promised...)
}

func decodeBallot(r *codec.Reader) ballot {
	m := ballot{term: message.ReadTerm(r), end: logEnd{r.Uvarint(), r.Uvarint()}, accepted: r.Bool()}
	for r.Len() > 0 && r.Err() == nil {
		m.promised = append(m.promised, r.Uvarint())
	}
	return m
}

type grant struct {
	term, id   uint64
	drained    bool
	firstRound bool
}

func (m grant) Append(dst []byte) []byte {
	return message.Append(dst, message.GrantKind, m.term, m.id, entry.Flag(m.drained), entry.Flag(m.firstRound))
}
