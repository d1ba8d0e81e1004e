package rollout

import (
	"hash/crc32"
	"testing"

	"example.com/velocity/internal/model/codec"
)

func TestAnAbridgedMapIsCompletedOnlyFromItsOwnTombstones(t *testing.T) {
	head := codec.AppendUvarints(nil, abridged, 4, uint64(crc32.ChecksumIEEE([]byte("AAAA"))))
	document := append(codec.AppendBytes(head, `{"version":3,"tombstones":"`), `BBBBCC=="}`...)
	for logged, want := range map[string]string{
		`{"removed":["\"tombstones\":\""],"tombstones":"AAAABB=="}`: `{"version":3,"tombstones":"AAAABBBBCC=="}`,
		`{"tombstones":"AAAXBB=="}`:                                 "",
		`{"tombstones":"A"}`:                                        "",
		`{}`:                                                        "",
	} {
		if got := (&Document{JSON: []byte(logged)}).whole(document); string(got) != want {
			t.Errorf("%s made %s of it", logged, got)
		}
	}
}
