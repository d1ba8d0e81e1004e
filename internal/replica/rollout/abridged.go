package rollout

import (
	"bytes"
	"hash/crc32"
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
)

// A map's tombstones only grow, and the control shard's log is never trimmed. So its entries leave out those that it has already.

// abridged comes first in such a document, where JSON has a brace. Then:
//
//	the length of what is left out | its CRC-32 | the JSON before it, as bytes | the JSON after it
const abridged = 0

var tombstonesField = []byte(`"tombstones":"`)

// cutAtTombstones returns nothing after a document that has none.
func cutAtTombstones(document []byte) (before, after []byte) {
	at := bytes.LastIndex(document, tombstonesField)
	if at < 0 {
		return document, nil
	}
	return document[:at+len(tombstonesField)], document[at+len(tombstonesField):]
}

// Entry returns an entry that replaces d, or any later document that has its tombstones.
func (d *Document) Entry(version uint64, document []byte) []byte {
	_, logged := cutAtTombstones(d.JSON)
	before, after := cutAtTombstones(document)
	// Base64's last group changes when more follows.
	shared := logged[:max(min(bytes.IndexByte(logged, '"'), bytes.IndexByte(after, '"'))-4, 0)]
	for i := range shared {
		if shared[i] != after[i] { // as in a map that another erasure has overtaken
			shared = shared[:i]
			break
		}
	}
	if len(shared) == 0 {
		return append(entry.Encode(entry.Document, version), document...)
	}
	head := entry.Encode(entry.Document, version, abridged, uint64(len(shared)), uint64(crc32.ChecksumIEEE(shared)))
	return append(codec.AppendBytes(head, before), after[len(shared):]...)
}

// whole returns an entry's document with what it leaves out, or nil if d lacks that.
func (d *Document) whole(document []byte) []byte {
	in := codec.NewReader(document)
	if in.Byte() != abridged {
		return document
	}
	length, sum, before := in.Uvarint(), in.Uvarint(), in.Bytes()
	_, logged := cutAtTombstones(d.JSON)
	if in.Err() != nil || length > uint64(len(logged)) || uint64(crc32.ChecksumIEEE(logged[:length])) != sum {
		return nil
	}
	return slices.Concat(before, logged[:length], in.Rest())
}
