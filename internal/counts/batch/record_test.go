package batch

import (
	"errors"
	"testing"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/feature/featurefile"
)

// A twoValues source has a record under the zero key, and one entry under every other.
type twoValues struct{ record, entry []byte }

func (s twoValues) Get(key event.Hash, buf []byte) ([]byte, bool, error) {
	if key == (event.Hash{}) {
		return append(buf[:0], s.record...), true, nil
	}
	return append(buf[:0], s.entry...), true, nil
}

func (twoValues) Marker() event.Marker { return event.Marker{} }

func FuzzRecord(f *testing.F) {
	families := featurefile.Reference().Families
	one := &feature.Fact{Time: 5, Counts: 3}
	f.Add([]byte(appendCopy((&head{kind: kindSmall}).appendHead(nil), one, 3)), []byte{})
	for _, parts := range []uint32{0, 3} {
		large := largeKey{head: head{kind: kindLarge}, family: families[0]}
		large.features[0], large.shelf = buckets{{events: 1}}, shelf{indexParts: parts, index: appendIndex(nil, []slot{{}})}
		f.Add(large.append(nil), []byte(appendCopy([]byte{kindPage}, one, 3)))
	}
	f.Fuzz(func(t *testing.T, value, entry []byte) {
		for _, family := range families {
			var record Record
			err := record.Load(twoValues{value, entry}, family, event.Hash{})
			if err == nil {
				window := tally.NewWindow(family, 0)
				_, err = record.Probe(nil, &feature.Fact{Counts: tally.All(family)}, new(tally.Prior), feature.Day)
				err = errors.Join(err, record.AddTo(new(tally.Totals), &window))
			}
			if err != nil && !errors.Is(err, vfs.ErrDamaged) {
				t.Fatalf("bad bytes gave %v, want damage", err)
			}
		}
	})
}
