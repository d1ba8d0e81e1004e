package columns

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestShortRowsComeBackAsTheyWere(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		rows := anyRows(r, []int{0, 2, 8, 62}[seed%4])
		if short, ok := Shorten(nil, rows); !ok || !bytes.Equal(must.Get(Lengthen(short)), rows) {
			t.Fatalf("seed %d: other rows came back, or they were refused: %v", seed, !ok)
		}
	}
}

// FuzzShortRows has the bytes lengthened, and shortened as rows. What is taken must come back, however oddly it is encoded.
func FuzzShortRows(f *testing.F) {
	encoded := new(event.Builder).Append(nil, hasher, event.Head{ID: "a"})
	idAt := len(encoded) - 2
	f.Add(anyRows(rand.New(rand.NewPCG(1, 0)), 2))
	f.Add(slices.Concat([]byte{0, 0x81, 0, byte(len(encoded))}, encoded))                               // groups in two bytes
	f.Add(slices.Concat([]byte{0, 1, 0x80 | byte(len(encoded)), 0}, encoded))                           // its length
	f.Add(event.AppendRow(nil, 0, 1, slices.Concat(encoded[:idAt], []byte{0x81, 0}, encoded[idAt+1:]))) // the id's length
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Lengthen(data)
		if short, ok := Shorten(nil, data); ok && !bytes.Equal(must.Get(Lengthen(short)), data) {
			t.Error("other rows came back")
		}
	})
}

// BenchmarkShorten takes frames of 20 everyday rows.
func BenchmarkShorten(b *testing.B) {
	const rowsInFrame = 20
	sender, frames := newSender(true), make([][]byte, 64)
	for i := range len(frames) * rowsInFrame {
		frames[i/rowsInFrame] = sender.appendRow(frames[i/rowsInFrame])
	}
	var short []byte
	var before, after int
	for i := 0; b.Loop(); i++ {
		short, _ = Shorten(short[:0], frames[i%len(frames)])
		before, after = before+len(frames[i%len(frames)]), after+len(short)
	}
	rows := float64(b.N * rowsInFrame)
	b.ReportMetric(float64(b.Elapsed())/rows, "ns/row")
	b.ReportMetric(float64(before)/rows, "B/row")
	b.ReportMetric(float64(after)/rows, "short-B/row")
}

func TestAnIDIsAUUIDOnlyIfItIsSpelledAsOne(t *testing.T) {
	const lower = "01234567-89ab-cdef-fedc-ba9876543210"
	for want, id := range map[idForm]string{lowerUUID: lower, upperUUID: strings.ToUpper(lower)} {
		for at := range uuidTextSize {
			for c := range 256 {
				var uuid [uuidSize]byte
				var spelled [uuidTextSize]byte
				text := []byte(id)
				text[at] = byte(c)
				form := formOf(text, &uuid)
				spell(&spelled, &uuid, want)
				isDigit := strings.IndexByte(strings.ReplaceAll(id, "-", ""), byte(c)) >= 0
				if isUUID := byte(c) == id[at] || isDigit && id[at] != '-'; isUUID != (form != anyText) || isUUID && (form != want || !bytes.Equal(spelled[:], text)) {
					t.Fatalf("%q has the form %d, and is spelled %q", text, form, spelled)
				}
			}
		}
	}
}
