package entry

import (
	"bytes"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/transport/wire"
)

// rowsOf returns the rows of some entries as a reader of the log sees them.
func rowsOf(entries ...[]byte) (rows []byte, _ error) {
	for _, data := range entries {
		_, err := EachFrame(data, func(f *Frame) error {
			return f.eachRow(func(row *event.Row) error {
				rows = event.AppendRow(rows, row.Flags, row.Groups, row.Event.Bytes())
				return nil
			})
		})
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func FuzzRows(f *testing.F) {
	encoded := new(event.Builder).Append(nil, event.NewHasher(nil), event.Head{})
	f.Add(event.AppendRow(BeginRows(1), event.Forward, 1, encoded))
	for _, delivered := range []bool{false, true} {
		frame := Frame{ID: wire.FrameID{Coordinator: 1}, Delivered: delivered, Rows: event.AppendRow(nil, event.Home, 1, encoded)}
		f.Add(frame.Append(frame.Append(BeginFrames(1, 0))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, err := rowsOf(data)
		if err != nil {
			return
		}
		var p Packer
		if err := event.EachRow(rows, p.Add); err != nil {
			t.Fatal(err)
		}
		if packed, err := rowsOf(p.Entries...); err != nil || !bytes.Equal(packed, rows) {
			t.Fatalf("packing made %x of %x: %v", packed, rows, err)
		}
		if owes := Owes(append(BeginRows(0), rows...), 0); owes && !Owes(data, 0) {
			t.Fatal("an entry with rows to forward owes nothing")
		}
	})
}

func TestASweepTakesAnEarlierReleasesChecksumFromAnEventThatShowsNoIdentifier(t *testing.T) {
	hasher := event.NewHasher(nil)
	erasures := event.NewErasures(hasher.Marker(), event.TombstoneList{}.With(event.Tombstone{At: 1}), event.Declared{})
	imported := new(event.Builder).Append(nil, hasher, event.Head{})
	called, earlier := bytes.Clone(imported), bytes.Clone(imported)
	event.Call{Sender: 7, Variant: 9}.Mark(called)
	earlier[event.HashSize] = 9
	entryOf := func(first []byte) []byte {
		return event.AppendRow(event.AppendRow(BeginRows(1), 0, 1, first), 0, 1, called)
	}
	scrubbed := Scrub(erasures, shardlog.Entry{Data: entryOf(earlier)})
	if want := entryOf(imported); !bytes.Equal(scrubbed, want) {
		t.Errorf("got %x, want %x", scrubbed, want)
	}
	if again := Scrub(erasures, shardlog.Entry{Data: scrubbed}); again != nil {
		t.Errorf("a second sweep made %x", again)
	}
}
