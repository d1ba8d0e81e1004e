package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
)

// MaxChunk is the most bytes of events that one import request may carry.
const MaxChunk = maxFrame

// A Chunk is encoded events on their way to a node: one records frame, with an event in each record.
type Chunk struct {
	frame []byte
	names string // as from namesOf, if they are known
}

// NewChunk returns an empty chunk with room for about that many events.
func NewChunk(events int) *Chunk {
	return &Chunk{frame: make([]byte, frameHeaderSize, frameHeaderSize+160*events)}
}

// Add appends a copy of an encoded event.
func (c *Chunk) Add(encoded []byte) { c.frame = codec.AppendBytes(c.frame, encoded) }

// Events yields those that have been added.
func (c *Chunk) Events() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for in := codec.NewReader(c.frame[frameHeaderSize:]); in.Len() > 0; {
			if !yield(in.Bytes()) {
				return
			}
		}
	}
}

// Size returns the number of bytes, to compare with MaxChunk.
func (c *Chunk) Size() int { return len(c.frame) - frameHeaderSize }

// finish returns the frame. It writes the header only once, since an abandoned request may still be reading it.
func (c *Chunk) finish() []byte {
	if c.frame[0] == 0 {
		appendHeader(c.frame[:0], recordsFrame, c.frame[frameHeaderSize:])
	}
	return c.frame
}

// readChunk returns a list that isn't nil.
func readChunk(in io.Reader) ([]event.Event, error) {
	var records []byte
	if _, err := readFrame(in, &records); err != nil {
		return nil, err
	}
	events := make([]event.Event, 0, countRecords(records))
	err := eachRecord(records, func(encoded []byte) error {
		events = append(events, event.Event{})
		return events[len(events)-1].Decode(encoded)
	})
	return events, err
}

var errBehind = errors.New("the node hasn't heard of a change of features yet")

// ErrUpgradeUnfinished refuses copies that a node of release 0.6 would count in the wrong lifetime features.
var ErrUpgradeUnfinished = errors.New(`these events need release 0.7, since 0.6 may count some of them in the wrong lifetime features; ` +
	`upgrade this cluster, run "velocity upgrade finish", and then try again`)

// checkEvent refuses an event that a coordinator with the cluster's definitions could not have made by latest.
func checkEvent(m *cluster.Map, encoded []byte, latest int64) error {
	var e event.Event
	if err := e.Decode(encoded); err != nil {
		return err
	}
	switch {
	case e.Version > m.Features.Version:
		return fmt.Errorf("%w: the event is for version %d, and this node has version %d", errBehind, e.Version, m.Features.Version)
	case !m.Features.Upgradable(e.Version):
		return fmt.Errorf("the event is for version %d of the features, and this node has version %d",
			e.Version, m.Features.Version)
	case !Describes(m.Features, &e) || len(e.ID()) == 0:
		return errors.New("an event doesn't match the definitions")
	case m.Active < version.Fourth && e.NeedsFourthVersion():
		return ErrUpgradeUnfinished
	case e.Time > latest:
		return errors.New("an event lies in the future")
	}
	return nil
}

// Describes reports whether the definitions name the event's type and all its fields.
func Describes(defs *feature.Set, e *event.Event) bool {
	return int(e.Type) < len(defs.Types) && e.Present()>>len(defs.Fields) == 0
}

// appendBucket encodes: feature | number of key parts | parts | start (varint) | value (varint) | overflow (1).
func appendBucket(dst []byte, b audit.Bucket) []byte {
	dst = binary.AppendUvarint(codec.AppendBytes(dst, b.Feature), uint64(len(b.Key)))
	for _, part := range b.Key {
		dst = codec.AppendBytes(dst, part)
	}
	return codec.AppendBool(binary.AppendVarint(binary.AppendVarint(dst, b.Start), b.Value), b.Overflow)
}

func decodeBucket(record []byte) (audit.Bucket, error) {
	r := codec.NewReader(record)
	b := audit.Bucket{Feature: string(r.Bytes()), Key: make([]string, r.Count())}
	for i := range b.Key {
		b.Key[i] = string(r.Bytes())
	}
	b.Start, b.Value, b.Overflow = r.Varint(), r.Varint(), r.Bool()
	return b, r.Err()
}
