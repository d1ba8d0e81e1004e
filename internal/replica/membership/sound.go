package membership

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/message"
)

// A Claim is a peer's word that it has a seat's disk, which isn't known to have lost data.
type Claim struct {
	Seat  int
	Known [cluster.MaxSeats]uint64 // the incarnations that it knows of
}

// ClaimIn returns what a message claims, if it is such a beat. It is for a replica whose files are closed, and which so has no peers.
func ClaimIn(m message.Message) (_ Claim, ok bool) {
	if b, isBeat := m.(*beat); isBeat && b.held && !b.blank {
		return Claim{int(b.seat), b.known}, true
	}
	return Claim{}, false
}

// HasSoundPeer reports that a live peer takes writes, and knows of no damage in its files.
func (v View) HasSoundPeer() bool {
	return v.m.peers.anyAlive(func(p *peer) bool { return p.takesWrites() && !p.damaged })
}
