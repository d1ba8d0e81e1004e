package inline

import "example.com/velocity/internal/model/event"

// A Seat says which keys a replica may leave to its peers. It then neither counts nor reads them on the request path, though its runs have them.
// Each key is left by the largest minority of a shard's seats, so in every majority some replica counts it. The zero value leaves none.
type Seat struct{ Number, Of int }

// leftParts returns how many of Of equal parts of the keys the seat leaves.
func (s Seat) leftParts() int { return (s.Of - 1) / 2 }

// LeavesAny is false in a shard of one or two seats.
func (s Seat) LeavesAny() bool { return s.leftParts() > 0 }

// Leaves reports whether the seat leaves a key to its peers. It goes by the key's low bits, which an erasure doesn't change.
// So the replica that reads an erased key also has that key's former records.
func (s Seat) Leaves(key event.Hash) bool {
	if !s.LeavesAny() {
		return false
	}
	after := s.Number - int(key.Lo%uint32(s.Of))
	if after < 0 {
		after += s.Of
	}
	return after < s.leftParts()
}
