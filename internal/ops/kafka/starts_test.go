package kafka

import (
	"encoding/base64"
	"encoding/binary"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// The group had come to offset 20, and has replayed up to 5. Its last commit has the leader epoch 1, and offset 10 now has 2.
// That shows a lost end only if 1 was the epoch of offset 19, and release 0.6 committed that of offset 4.
func TestALaterEpochInAReplayIsALossOnlyByTheEpochOfTheReplaysEnd(t *testing.T) {
	t.Parallel()
	var own trail
	own.reach(50_000, 20, 1)
	own.reach(60_000, 5, 1)
	var ofLastRelease []byte
	for _, number := range []int64{0, 20, 61, 5} { // the last break, the furthest offset, and one step
		ofLastRelease = binary.AppendVarint(ofLastRelease, number)
	}
	for text, isLoss := range map[string]bool{own.String(): true, base64.RawStdEncoding.EncodeToString(ofLastRelease): false} {
		p, k := partition{"t", 0}, new(connection)
		commit := kadm.OffsetResponse{Offset: kadm.Offset{Topic: p.topic, At: 5, LeaderEpoch: 1, Metadata: k.topicTag(p.topic) + text}}
		s := k.startIn(p, kgo.EpochOffset{Epoch: 1, Offset: 5}, kadm.OffsetResponses{p.topic: {0: commit}}, false, 70_000)
		if s.furthest != 20 || len(s.steps) != 1 || s.steps[0] != (step{61, 5}) {
			t.Fatalf("%s is read as %+v", text, s.trail)
		}
		k.next, k.trails = map[partition]int64{p: s.next}, map[partition]*trail{p: s.trail}
		if _, err := k.advance([]*kgo.Record{{Topic: p.topic, Offset: 10, LeaderEpoch: 2}}); (err != nil) != isLoss {
			t.Errorf("after the trail %s, the record gives %v", text, err)
		}
	}
}
