package shard

import (
	"encoding/binary"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
)

// An entry's first byte is its kind. Varints follow; docs/formats/entries.md lists them.
const (
	rowsEntry       byte = iota + 1 // the leader's time, or zero; then rows
	seatEntry                       // seat, Raft id: a new incarnation
	markerEntry                     // seat, its incarnation, the writer's seat, its incarnation, whether it was serving
	foundingEntry                   // how far incarnations jump and which seats were lost, then each seat's Raft id or zero
	documentEntry                   // version, then JSON
	deliveredEntry                  // index, then pairs of a lagging shard and its index
	backfillEntry                   // definitions version, a step, then the step's fields
	tombstonesEntry                 // how many come before these, then an event.TombstoneList
	comparisonEntry                 // the time as of which replicas digest their buckets
	handoverEntry                   // seat, its incarnation
)

const (
	// entryRoom holds about 55 rows, which keeps the time for which one entry holds the lock short.
	entryRoom = 4 << 10
	// maxEntryBytes is where an entry is closed. One more row seldom outgrows the room.
	maxEntryBytes = entryRoom - 240
)

func encodeEntry(kind byte, values ...uint64) []byte {
	return codec.AppendUvarints([]byte{kind}, values...)
}

// field encodes a flag among an entry's varints.
func field(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}

func beginRowsEntry(logTime int64) []byte {
	return binary.AppendUvarint(append(make([]byte, 0, entryRoom), rowsEntry), uint64(logTime))
}

// eachRow visits an entry's rows, if it has any, and returns its time.
func eachRow(data []byte, visit func(*event.Row) error) (logTime int64, err error) {
	if len(data) == 0 || data[0] != rowsEntry {
		return 0, nil
	}
	body := codec.NewReader(data[1:])
	logTime = int64(body.Uvarint())
	return logTime, event.EachRow(body.Rest(), visit)
}

// rowPacker splits rows among entries of about maxEntryBytes.
type rowPacker struct {
	logTime  int64
	erasures *event.Erasures
	entries  [][]byte
}

func (p *rowPacker) begin() { p.entries = append(p.entries, beginRowsEntry(p.logTime)) }

// add never fails, and has the shape that event.EachRow visits with.
func (p *rowPacker) add(row *event.Row) error {
	if len(p.entries) == 0 || len(p.entries[len(p.entries)-1]) >= maxEntryBytes {
		p.begin()
	}
	p.erasures.Scrub(&row.Event)
	entry := &p.entries[len(p.entries)-1]
	*entry = event.AppendRow(*entry, row.Flags, row.Families, row.Event.Bytes())
	return nil
}
