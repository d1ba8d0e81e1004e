package event

import (
	"encoding/binary"
	"encoding/hex"

	"example.com/velocity/internal/model/codec"
)

// A shard logs an event again before it expires, if a lifetime feature still rests on it. Such a copy is carried.
// The shard may know the event's id only by its hash, so the copy's id spells that hash, and hashes to it.
// That way it is the same event to every reader, also after a backup or an export.

// CarriedPrefix begins the id of a carried copy.
const CarriedPrefix = "velocity:carried:"

const carriedIDSize = len(CarriedPrefix) + 2*HashSize

// HashInCarriedID returns the hash that an id spells, if it is that of a carried copy.
func HashInCarriedID[Text string | []byte](id Text) (_ Hash, isCarried bool) {
	if len(id) != carriedIDSize || string(id[:len(CarriedPrefix)]) != CarriedPrefix {
		return Hash{}, false
	}
	hash, err := ParseHash(string(id[len(CarriedPrefix):]))
	return hash, err == nil
}

// IsCarried reports whether the event is a carried copy that has its id.
func (e *Event) IsCarried() bool {
	_, isCarried := HashInCarriedID(e.ID())
	return isCarried
}

// AppendCarried appends a carried copy of the event, with only some fields, and without a stamp or its call's marks.
func (e *Event) AppendCarried(dst []byte, keep FieldMask) []byte {
	start := len(dst)
	dst = e.AppendSlim(dst, keep)
	binary.LittleEndian.PutUint64(dst[start+variantAt:], 0)
	id := hex.AppendEncode([]byte(CarriedPrefix), e.Copy.ID().Append(nil))
	return codec.AppendBytes(dst[:len(dst)-1], id) // in the place of an empty one
}
