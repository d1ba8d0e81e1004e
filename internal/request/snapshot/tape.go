package snapshot

import (
	"encoding/binary"
	"time"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/wire"
)

// A key's lists grow with its rate, so sending them with each reply costs the square of that. For a hot key a replica
// makes a tape instead. It describes the key as if the replica had stopped applying the log when the tape began, and held
// every later copy as pending. So it only ever grows, and a coordinator needs each part of it once.
//
//	tape: snapshot without pending copies (size (4) and bytes) | entries

// TapePeriod is the span of as_of that one tape serves.
const TapePeriod = 250 * time.Millisecond

// A TapeID is random, and not zero.
type TapeID uint64

// BeginTape appends the start of a tape, which is a snapshot with Base, Recent and Depth.
func BeginTape(dst []byte, s *Snapshot, family *feature.Family) []byte {
	dst, size := wire.Begin(dst)
	dst = s.Append(dst, family)
	size.End(dst)
	return dst
}

// A Piece is the news of one hot key, in a section of a reply.
//
//	key (8) | hot (1) | tape (8) | [series (8) | correction | began | through | offset (uvarint each) | data (length and bytes)]
type Piece struct {
	Key uint64
	Hot bool // the key has so many pending copies that the coordinator should follow it

	// The rest is there unless Tape is zero.
	Tape           TapeID
	Series         uint64 // equal for the tapes of one key, period and set of windows
	Correction     uint64 // see Snapshot.Correction
	Began, Through uint64 // the replica's applied index when the tape began, and that which the tape covers with this piece
	Offset         int
	Data           []byte
}

// Append encodes the piece.
func (p *Piece) Append(dst []byte) []byte {
	dst = codec.AppendBool(binary.LittleEndian.AppendUint64(dst, p.Key), p.Hot)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(p.Tape))
	if p.Tape == 0 {
		return dst
	}
	dst = codec.AppendUvarints(binary.LittleEndian.AppendUint64(dst, p.Series), p.Correction, p.Began, p.Through, uint64(p.Offset))
	return codec.AppendBytes(dst, p.Data)
}

func readPiece(r *codec.Reader) Piece {
	p := Piece{Key: r.Uint64(), Hot: r.Bool(), Tape: TapeID(r.Uint64())}
	if p.Tape != 0 {
		p.Series, p.Correction, p.Began, p.Through = r.Uint64(), r.Uvarint(), r.Uvarint(), r.Uvarint()
		p.Offset, p.Data = int(r.Uvarint()), r.Bytes()
	}
	return p
}

// Following tells a node the keys for which a coordinator wants tapes, and how much it has of each tape. It may be empty.
//
//	follower (8) | count (1), then keys (8 each) | to the end: tape (8) and length (4)
type Following []byte

const (
	nameSize   = 8
	keySize    = 8
	cursorSize = 12
)

func (f Following) split() (keys, cursors []byte) {
	if len(f) <= nameSize {
		return nil, nil
	}
	rest := f[nameSize+1:]
	end := min(int(f[nameSize])*keySize, len(rest))
	return rest[:end], rest[end:]
}

// Name returns the Follower's, if it follows any key.
func (f Following) Name() uint64 { return binary.LittleEndian.Uint64(f) }

// Has reports whether the coordinator follows a key.
func (f Following) Has(key uint64) bool {
	for keys, _ := f.split(); len(keys) >= keySize; keys = keys[keySize:] {
		if binary.LittleEndian.Uint64(keys) == key {
			return true
		}
	}
	return false
}

// Length returns how many bytes of a tape the coordinator has.
func (f Following) Length(tape TapeID) int {
	for _, cursors := f.split(); len(cursors) >= cursorSize; cursors = cursors[cursorSize:] {
		if TapeID(binary.LittleEndian.Uint64(cursors)) == tape {
			return int(binary.LittleEndian.Uint32(cursors[8:]))
		}
	}
	return 0
}
