package membership

import (
	"reflect"
	"testing"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/trust"
)

func TestNotesOfThisReleaseAndEarlierOnesAreRead(t *testing.T) {
	own := note{promises: []trust.Promise{{ID: 1, Term: 3}}, heard: []heard{{4, 5, 6}, {8, 9, 10}}}
	if got := decodeNote(own.encode()); !reflect.DeepEqual(got, own) {
		t.Errorf("%+v became %+v", own, got)
	}
	if got := decodeNote(codec.AppendUvarints(nil, 0, 1, 1, 2<<trust.TagShift, 3, 4, 5, 6, 7)); !reflect.DeepEqual(got, note{heard: []heard{{4, 5, 6}}}) {
		t.Errorf("a note of 0.4 became %+v", got)
	}
	if got := decodeNote([]byte{1, 2, 3, 4, 5, 6}); !reflect.DeepEqual(got, note{heard: []heard{{1, 2, 3}, {4, 5, 6}}}) {
		t.Errorf("a note of 0.3 became %+v", got)
	}
}
