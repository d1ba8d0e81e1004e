package wire

import (
	"bytes"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestOnlyALargeMapIsPackedAndOnlyForACallerThatUnpacks(t *testing.T) {
	var e MapEncoder
	for _, c := range []struct {
		nameBytes int
		unpacks   bool
		kind      byte
	}{{4, true, MapMessage}, {400 << 10, false, MapMessage}, {400 << 10, true, PackedMapMessage}, {300 << 10, true, PackedMapMessage}} {
		m := must.Get(cluster.NewMap("test", "", []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 3, 2, featurefile.Reference()))
		m.Cluster = strings.Repeat("x", c.nameBytes)
		message := e.Message(m, c.unpacks)
		if message[0] != c.kind || c.kind == PackedMapMessage && len(message) > leastPacked {
			t.Errorf("%+v: the message is of kind %d, and has %d bytes", c, message[0], len(message))
		}
		if !bytes.Equal(must.Get(DecodeMap(message)).Encode(), m.Encode()) {
			t.Errorf("%+v: another map came out", c)
		}
		if _, err := DecodeMap(message[:len(message)/2]); err == nil {
			t.Errorf("%+v: half of the message was taken", c)
		}
	}
}
