package event

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
)

// A whole event has a stamp behind its id if a call sent it, if it was imported, or if it is logged again after a move or a restore.
// Events from before version.Second have only the last kind, and imported ones from before version.Third only if they were fresh.
//
//	stampLive (1) | arrival less the event's time (varint)
//	stampArrived (1) | the same
//	stampRestored (1) | the same | the origin's life (8), backup (8) and round (uvarint)
//	stampJustImported (1), whose arrival is WhenLogged
//
// An imported event that is moved or restored adds importedBit to stampArrived or stampRestored.
const (
	stampArrived      = 0xa1
	stampRestored     = 0xa2
	stampLive         = 0xa3
	stampJustImported = 0xb0
	importedBit       = 0x10
)

// WhenLogged is the arrival in an imported copy's stamp. It stands for the time of the copy's log entry.
const WhenLogged = 0

// A Stamp says when and where a copy first arrived.
type Stamp struct {
	Arrived int64  // Unix milliseconds, or WhenLogged
	Origin  Origin // zero unless it was restored
	Live    bool   // it is from the call itself, and no shard has handed the copy on. Such a stamp has no Origin
	// Imported says that the copy first came by an import, and so never had a reply. Only version.Third may store that.
	Imported bool
}

// An Origin is the cluster that first logged a copy, and the round of that cluster's backup in which it left.
type Origin struct {
	Incarnation uint64 `json:"life,string"`   // as by cluster.Map.Incarnation
	Backup      uint64 `json:"backup,string"` // a hash of its id
	Round       int64  `json:"round"`
}

// Append appends the origin's encoding.
func (o Origin) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, o.Incarnation), o.Backup), uint64(o.Round))
}

// ReadOrigin is the inverse of Append.
func ReadOrigin(r *codec.Reader) Origin { return Origin{r.Uint64(), r.Uint64(), int64(r.Uvarint())} }

// isBare reports a stamp that holds no time.
func (s Stamp) isBare() bool { return s == Stamp{Imported: true} }

// Append appends the stamp to an encoded event that has this time, and no stamp.
func (s Stamp) Append(encoded []byte, time int64) []byte {
	var imported byte
	if s.Imported {
		imported = importedBit
	}
	switch {
	case s.Live && s.Origin == Origin{}:
		return binary.AppendVarint(append(encoded, stampLive), s.Arrived-time)
	case s.Origin != Origin{}:
		return s.Origin.Append(binary.AppendVarint(append(encoded, stampRestored|imported), s.Arrived-time))
	case s.isBare():
		return append(encoded, stampJustImported)
	}
	return binary.AppendVarint(append(encoded, stampArrived|imported), s.Arrived-time)
}

func readStamp(encoded []byte, time int64) (s Stamp, wellFormed bool) {
	r := codec.NewReader(encoded)
	kind := r.Byte()
	switch kind {
	case stampLive, stampArrived, stampArrived | importedBit:
		s.Arrived = time + r.Varint()
	case stampRestored, stampRestored | importedBit:
		s.Arrived = time + r.Varint()
		s.Origin = ReadOrigin(&r)
	case stampJustImported:
	default:
		return s, false
	}
	s.Live, s.Imported = kind == stampLive, kind&importedBit != 0
	return s, r.Err() == nil && r.Len() == 0
}

// endsInShortLiveStamp is endsInStamp for the usual stamp, of a call that came within 63 ms of its event's time. It is inlined.
func endsInShortLiveStamp(raw []byte, idEnd int) bool {
	return idEnd == len(raw)-2 && raw[idEnd] == stampLive && raw[idEnd+1] < 0x80
}

// endsInStamp reports whether what follows an id is one.
func endsInStamp(raw []byte, idEnd int) bool {
	_, wellFormed := readStamp(raw[min(idEnd, len(raw)):], 0)
	return wellFormed
}

// Stamp returns the event's stamp, if it has one.
func (e *Event) Stamp() (_ Stamp, found bool) {
	if end := skipBytes(e.raw, e.idAt); end < len(e.raw) {
		return readStamp(e.raw[end:], e.Time)
	}
	return Stamp{}, false
}

// WithoutStamp returns the encoding up to the end of the id.
func (e *Event) WithoutStamp() []byte { return e.raw[:skipBytes(e.raw, e.idAt)] }

// IsRestored reports whether the event has come from a backup.
func (e *Event) IsRestored() bool {
	stamp, _ := e.Stamp()
	return stamp.Origin != Origin{}
}

// AppendArrived is AppendWhole, with a stamp of this arrival unless the event has one with a time. A live one ceases to be so.
func (e *Event) AppendArrived(dst []byte, arrived int64) []byte {
	dst = e.AppendWhole(dst)
	stamp := dst[len(dst)-len(e.raw)+len(e.WithoutStamp()):]
	if had, found := e.Stamp(); !found || had.Arrived == WhenLogged {
		return Stamp{Arrived: arrived, Origin: had.Origin, Imported: had.Imported}.Append(dst[:len(dst)-len(stamp)], e.Time)
	}
	if stamp[0] == stampLive {
		stamp[0] = stampArrived
	}
	return dst
}
