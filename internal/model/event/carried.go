package event

import (
	"encoding/binary"
	"encoding/hex"

	"example.com/velocity/internal/model/codec"
)

// A shard logs an event again before it expires, if a lifetime feature still rests on it. Such a copy is carried.
// The shard may know the event's id only by its hash, so the copy's id spells that hash, and hashes to it.
// That way it is the same event to every reader, also after a backup or an export.

// These begin the id of a carried copy.
const (
	// CarriedPrefix marks a copy that also bounds a lifetime max or min: no event that its key has forgotten is more extreme.
	// The bound is lost if a copy that outranks this one is carried too.
	CarriedPrefix = "velocity:carried:"
	// BoundPrefix marks a firm bound, which stands whatever other copies come. Only version.Fourth logs it.
	BoundPrefix = "velocity:bound:"
	// KeptPrefix marks one that says nothing of other events. Only version.Fourth logs it.
	KeptPrefix = "velocity:kept:"
)

// splitCarriedID returns an id's prefix and the hash that it spells. The prefix is empty unless the id is that of a carried copy.
func splitCarriedID[Text string | []byte](id Text) (prefix string, _ Hash) {
	switch len(id) - 2*HashSize {
	case len(CarriedPrefix):
		prefix = CarriedPrefix
	case len(BoundPrefix):
		prefix = BoundPrefix
	case len(KeptPrefix):
		prefix = KeptPrefix
	}
	if prefix == "" || string(id[:len(prefix)]) != prefix {
		return "", Hash{}
	}
	hash, err := ParseHash(string(id[len(prefix):]))
	if err != nil {
		return "", Hash{}
	}
	return prefix, hash
}

// HashInCarriedID returns the hash that an id spells, if it is that of a carried copy.
func HashInCarriedID[Text string | []byte](id Text) (_ Hash, isCarried bool) {
	prefix, hash := splitCarriedID(id)
	return hash, prefix != ""
}

// CarriedAs returns the prefix of a carried copy that has its id, and "" for any other event.
func (e *Event) CarriedAs() string {
	prefix, _ := splitCarriedID(e.ID())
	return prefix
}

// IsCarried reports whether the event is a carried copy that has its id.
func (e *Event) IsCarried() bool { return e.CarriedAs() != "" }

// Bounds reports whether the event is a carried copy that bounds a lifetime max or min.
func (e *Event) Bounds() bool {
	prefix := e.CarriedAs()
	return prefix == CarriedPrefix || prefix == BoundPrefix
}

// AppendCarried appends a carried copy of the event, with only some fields, and without a stamp or its call's marks.
func (e *Event) AppendCarried(dst []byte, keep FieldMask, prefix string) []byte {
	start := len(dst)
	dst = e.AppendSlim(dst, keep)
	binary.LittleEndian.PutUint64(dst[start+variantAt:], 0)
	id := hex.AppendEncode([]byte(prefix), e.Copy.ID().Append(nil))
	return codec.AppendBytes(dst[:len(dst)-1], id) // in the place of an empty one
}
