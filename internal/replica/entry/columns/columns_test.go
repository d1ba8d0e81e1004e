package columns

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

var hasher = event.NewHasher([]byte("columns"))

func uuid(r *rand.Rand) string {
	return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", r.Uint32(), r.IntN(1<<16), r.IntN(1<<12), 0x8000+r.IntN(1<<14), r.Int64N(1<<48))
}

// anyNumber is small, unless variety is great.
func anyNumber(r *rand.Rand, variety int) uint64 { return r.Uint64() >> (64 - r.IntN(variety+1)) }

func anyRows(r *rand.Rand, variety int) (rows []byte) {
	for range r.IntN(1 << r.IntN(9)) {
		var b event.Builder
		for range r.IntN(10) {
			switch field, value := uint8(anyNumber(r, variety+2)%event.MaxFields), anyNumber(r, variety); field % 3 {
			case 0:
				b.SetIdentifier(field, hasher.Identifier(fmt.Append(nil, value)))
			case 1:
				b.SetInteger(field, int64(value*4)-2)
			default:
				b.SetLabel(field, strings.Repeat(fmt.Sprint(value), int(value%9)))
			}
		}
		id := uuid(r)
		ids := []string{"", id, strings.ToUpper(id), "Ab" + id[2:], "g" + id[1:], id[:35], "order-1", fmt.Sprint("order-", r.IntN(2000)), strings.Repeat("é\x00", 80)}
		encoded := b.Append(nil, hasher, event.Head{
			ID: ids[r.IntN(len(ids))], Type: uint8(anyNumber(r, variety)), Time: int64(anyNumber(r, variety) * 4), Version: uint32(anyNumber(r, variety)),
		})
		if r.IntN(3) > 0 {
			event.NewCall(r.Uint64()).Mark(encoded)
		}
		if stamp := (event.Stamp{Arrived: int64(anyNumber(r, variety))}); r.IntN(3) == 0 {
			stamp.Origin = event.Origin{Incarnation: anyNumber(r, variety), Backup: anyNumber(r, variety), Round: int64(anyNumber(r, variety))}
			stamp.Imported = r.IntN(2) == 0
			encoded = stamp.Append(encoded, 0)
		} else if stamp.Live = stamp.Arrived%2 == 0; stamp.Live {
			encoded = stamp.Append(encoded, 0)
		} else if r.IntN(2) == 0 {
			encoded = event.Stamp{Imported: true}.Append(encoded, 0)
		}
		rows = event.AppendRow(rows, event.RowFlags(r.IntN(4)), event.GroupMask(anyNumber(r, variety)), encoded)
	}
	return rows
}

func anyEntries(seed uint64) (entries []shardlog.Entry) {
	r := rand.New(rand.NewPCG(seed, 0))
	variety := []int{0, 2, 8, 62}[r.IntN(4)]
	for range 1 + r.IntN(6) {
		e, logTime := shardlog.Entry{Term: anyNumber(r, variety)}, int64(anyNumber(r, variety))
		switch r.IntN(6) {
		case 0: // it opens a term
		case 1:
			e.Data = append(entry.Encode(entry.Document, 7), `{"a": 1}`...)
		case 2:
			e.Type, e.Data = 1, []byte{entry.Rows, 0xff}
		case 3:
			e.Data = append(entry.BeginRows(logTime), anyRows(r, variety)...)
		default:
			e.Data = entry.BeginFrames(logTime, 0)
			for range r.IntN(8) {
				id := wire.FrameID{Coordinator: anyNumber(r, variety), Number: anyNumber(r, 64)}
				e.Data = (&entry.Frame{ID: id, Delivered: r.IntN(4) > 0, Definitions: uint32(anyNumber(r, variety)), Rows: anyRows(r, variety)}).Append(e.Data)
			}
		}
		entries = append(entries, e)
	}
	return entries
}

func unpack(block []byte) (entries []shardlog.Entry, err error) {
	err = New(hasher).Unpack(block, func(e shardlog.Entry) {
		e.Data = bytes.Clone(e.Data)
		entries = append(entries, e)
	})
	return entries, err
}

func equal(a, b shardlog.Entry) bool {
	return a.Term == b.Term && a.Type == b.Type && bytes.Equal(a.Data, b.Data)
}

func TestABlockGivesBackItsEntriesAndNamesEveryIdentifier(t *testing.T) {
	for seed := range uint64(500) {
		entries := anyEntries(seed)
		block := New(hasher).Pack(nil, entries)
		keys := must.Get(New(hasher).Keys(nil, block))
		if got, err := unpack(block); err != nil || !slices.EqualFunc(got, entries, equal) {
			t.Fatalf("seed %d: other entries came back, and %v", seed, err)
		}
		slices.Sort(keys)
		for _, e := range entries {
			_, _ = entry.EachFrame(e.Data, func(f *entry.Frame) error {
				return event.EachRow(f.Rows, func(row *event.Row) error {
					mustName(t, keys, &row.Event)
					return nil
				})
			})
		}
	}
}

func mustName(t *testing.T, keys []uint64, e *event.Event) {
	for field := range uint8(event.MaxFields) {
		if !e.Identifiers.Has(field) {
			continue
		}
		if _, found := slices.BinarySearch(keys, Key(hasher.Marker().Mark(e.Identifier(field)))); !found {
			t.Fatalf("no key for %v", e.Identifier(field))
		}
	}
}

func TestAnEntryOfAnySizeComesBack(t *testing.T) {
	r, data := rand.New(rand.NewPCG(1, 0)), entry.BeginRows(1)
	for len(data) < 12<<20 {
		data = append(data, anyRows(r, 62)...)
	}
	entries := []shardlog.Entry{{Data: data}}
	block := New(hasher).Pack(nil, entries)
	if got, err := unpack(block); err != nil || !slices.EqualFunc(got, entries, equal) {
		t.Error("another entry came back, and", err)
	}
}

// FuzzCodec has the bytes unpacked as a block, and packed as an entry. Neither may panic, nor spoil the next block.
func FuzzCodec(f *testing.F) {
	sound := anyEntries(1)
	for seed := range uint64(8) {
		entries := anyEntries(seed)
		block := New(hasher).Pack(nil, entries)
		f.Add(block)
		f.Add(entries[0].Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = unpack(data)
		block := New(hasher).Pack(nil, []shardlog.Entry{{Data: data}})
		_, _ = unpack(block)
		block = New(hasher).Pack(nil, sound)
		if got, err := unpack(block); err != nil || !slices.EqualFunc(got, sound, equal) {
			t.Error("other entries came back, and", err)
		}
	})
}

func TestAPacedCodecGoesThroughOneLargeEntryInSteps(t *testing.T) {
	s, paces := newSender(false), 0
	entries := []shardlog.Entry{{Data: s.entry()}}
	paced := New(hasher).Paced(func() { paces++ })
	block := paced.Pack(nil, entries)
	must.Succeed(t, paced.Unpack(block, func(shardlog.Entry) {}))
	if want := 2 * (s.sent / rowsPerStep); paces != want || want == 0 {
		t.Errorf("packing and unpacking %d rows had %d pauses, want %d", s.sent, paces, want)
	}
}
