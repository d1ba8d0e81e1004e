package event

import (
	"bytes"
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

// A copy is carried for some features only, and may have lost in others to a copy that is forgotten. A backup or an export keeps no groups,
// so the id ends with a tag for each feature that counts the copy: a dash, and eight hex digits that stand for its rule.
const (
	tagSize = 9
	// MaxCarriedID has room for a tag for every feature that there can be.
	MaxCarriedID = len(CarriedPrefix) + 2*HashSize + 512*tagSize
)

// Tag returns that of a rule, given its checksum.
func Tag(checksum uint32) []byte {
	return hex.AppendEncode([]byte{'-'}, binary.BigEndian.AppendUint32(nil, checksum))
}

// splitCarriedID returns an id's prefix and the hash that it spells. The prefix is empty unless the id is that of a carried copy.
func splitCarriedID[Text string | []byte](id Text) (prefix string, _ Hash) {
	const shared = len("velocity:")
	if len(id) < len(KeptPrefix)+2*HashSize || len(id) > MaxCarriedID || id[shared-1] != ':' {
		return "", Hash{}
	}
	switch id[shared] {
	case CarriedPrefix[shared]:
		prefix = CarriedPrefix
	case BoundPrefix[shared]:
		prefix = BoundPrefix
	default:
		prefix = KeptPrefix
	}
	end := len(prefix) + 2*HashSize
	if len(id) < end || string(id[:len(prefix)]) != prefix || !areTags(id[end:]) {
		return "", Hash{}
	}
	hash, err := ParseHash(string(id[len(prefix):end]))
	if err != nil {
		return "", Hash{}
	}
	return prefix, hash
}

func areTags[Text string | []byte](text Text) bool {
	for i := range len(text) {
		c := text[i]
		if isDigit := '0' <= c && c <= '9' || 'a' <= c && c <= 'f'; i%tagSize == 0 && c != '-' || i%tagSize != 0 && !isDigit {
			return false
		}
	}
	return len(text)%tagSize == 0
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

// Tags returns those of the features that count a carried copy. One without any counts in every feature.
func (e *Event) Tags() []byte {
	id := e.ID()
	if prefix, _ := splitCarriedID(id); prefix != "" {
		return id[len(prefix)+2*HashSize:]
	}
	return nil
}

// NeedsFourthVersion reports a carried copy that release 0.6 would take for another event, by its prefix or its tags.
func (e *Event) NeedsFourthVersion() bool {
	prefix := e.CarriedAs()
	return prefix != "" && (prefix != CarriedPrefix || len(e.Tags()) > 0)
}

// IsCarriedLike reports that two events have the same prefix and tags, or that neither is a carried copy.
func (e *Event) IsCarriedLike(other *Event) bool {
	return e.CarriedAs() == other.CarriedAs() && bytes.Equal(e.Tags(), other.Tags())
}

// AppendCarried appends a carried copy of the event, with only some fields, and without a stamp or its call's marks.
func (e *Event) AppendCarried(dst []byte, keep FieldMask, prefix string, tags []byte) []byte {
	start := len(dst)
	dst = e.appendUpToID(dst, keep)
	binary.LittleEndian.PutUint64(dst[start+variantAt:], 0)
	id := hex.AppendEncode([]byte(prefix), e.Copy.ID().Append(nil))
	return codec.AppendBytes(dst, append(id, tags...))
}
