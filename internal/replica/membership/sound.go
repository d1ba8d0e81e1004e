package membership

import "example.com/velocity/internal/replica/message"

// IntactSeat returns the seat whose disk a message's sender has, if it is a beat, and that disk isn't known to have lost data.
// It is for a replica whose files are closed, and which so has no peers.
func IntactSeat(m message.Message) (seat int, ok bool) {
	if b, isBeat := m.(*beat); isBeat && b.held && !b.blank {
		return int(b.seat), true
	}
	return 0, false
}

// HasSoundPeer reports that a live peer serves, and knows of no damage in its files.
func (v View) HasSoundPeer() bool {
	return v.m.peers.anyAlive(func(p *peer) bool { return p.serving && !p.damaged })
}
