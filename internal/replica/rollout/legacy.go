package rollout

import (
	"bytes"
	"hash/crc32"
	"slices"

	"example.com/velocity/internal/model/codec"
)

// Up to 0.3, a map's JSON had the tombstones, and its entry left out those that the log had already. A new replica
// of the control shard may still read such entries.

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
