package membership

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/message"
)

func TestTheHomeOfAnEarlierReleasesNodeIsSentBackOnceItIsSaved(t *testing.T) {
	s := newTestShard(t)
	own, moved := s.nodes[0].Member, s.nodes[1].Member
	b := moved.beats.describe()
	b.homes = []uint64{7, 9}
	own.peers.hear(own.peers.get(moved.self.Self), &b)
	sent := func() bool {
		return slices.ContainsFunc(own.self.savedMovesOf(moved.self.Self), func(m move) bool { return m.home == 9 })
	}
	before := sent()
	own.self.Raft.Save()
	if s.Run(time.Second); before || !sent() {
		t.Errorf("it was sent before the write: %v, and after it: %v", before, sent())
	}
}

func TestAnEarlierReleasesGrantAnswersTheSecondRound(t *testing.T) {
	r := codec.NewReader([]byte{2, 3, 1})
	if got := Decode(message.GrantKind, &r); r.Err() != nil || got != (grant{term: 2, id: 3, drained: true}) {
		t.Errorf("it became %+v, %v", got, r.Err())
	}
}
