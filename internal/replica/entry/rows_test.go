package entry

import (
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
)

func FuzzRows(f *testing.F) {
	f.Add(event.AppendRow(BeginRows(1), event.Forward, 1, new(event.Builder).Append(nil, event.NewHasher(nil), event.Head{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Packer
		if _, err := EachRow(data, p.Add); err == nil && slices.ContainsFunc(p.Entries, HasForward) != HasForward(data) {
			t.Fatal("packing changed whether there are rows to forward")
		}
	})
}
