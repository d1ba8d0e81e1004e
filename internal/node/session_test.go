package node

import (
	"bytes"
	"testing"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

func TestANewMapIsEncodedOnceForAllConnections(t *testing.T) {
	const connections = 20
	n := newGarbledCluster(t, 1).nodes[0]
	want, encodings, sent := append([]byte{wire.MapMessage}, n.Map().Encode()...), map[*byte]bool{}, 0
	for range connections {
		must.Succeed(t, n.NewSession(func(message []byte) {
			if bytes.Equal(message, want) {
				encodings[&message[0]], sent = true, sent+1
			}
		}).Handle(wire.RequestHead{}.Append(nil)))
	}
	if sent != connections || len(encodings) != 1 {
		t.Errorf("%d connections got the map, in %d encodings", sent, len(encodings))
	}
}
