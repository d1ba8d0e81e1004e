package membership

import (
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/raft"
)

// isBreak reports that a resume from a roll call may lack acknowledged events, though nothing shows that it does.
// Any majority has all those events. So it is a break only if too few disks have a witness that vouches for them.
func (roll rollCall) isBreak() bool {
	if roll.Node.Map().Active.Retired() || roll.isNewShard() {
		return false
	}
	witnessed := roll.intactSeats() - roll.count(func(p *peer) bool { return p.unwitnessed && !p.blank })
	return roll.obstacle() != "" || witnessed <= roll.Seats()-roll.Majority()
}

func (roll rollCall) isNewShard() bool {
	return roll.owner.KnownNew() && roll.count(func(p *peer) bool { return p.end.index != 0 || p.damaged }) == 0
}

// BeginsBreak reports whether a founding entry is that of a resume which isBreak.
func BeginsBreak(founding raft.Entry) bool {
	body := codec.NewReader(founding.Data[1:])
	return body.Uvarint()&breakBit != 0
}
