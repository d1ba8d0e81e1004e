package raft

import (
	"testing"
	"time"
)

func TestHollowProposalsReachEveryMemberWholeAndASilentOneIsSentLittle(t *testing.T) {
	const proposed = 1000
	m := leftBehind(t)
	s := m.shard
	s.beatFor(time.Minute)
	leading, sent, cloned := s.members[leader], 0, 0
	s.loses = func() bool { sent++; return true }
	for n := range proposed {
		if !leading.ProposeReusable(numbered(missedEntries + n)) {
			t.Fatalf("proposal %d was dropped", n)
		}
		if u := &leading.unweighed.entries; u.Len() == 0 || u.At(u.Len()-1).through != leading.tail.last() {
			cloned++
		}
		s.Run(10 * time.Millisecond)
	}
	// Each entry that it is sent also has a message with its commit.
	if most := leading.maxUnappliedBytes()/entrySize + 1; cloned == 0 || cloned > most+1 || sent > 2*(most+most/unansweredShare+1) {
		t.Errorf("%d proposals were cloned, and the silent member was sent %d messages, where %d entries may be unanswered", cloned, sent, most)
	}
	s.loses = func() bool { return false }
	s.beatFor(2 * time.Minute)
	for id, member := range s.members[leader:] {
		if member.applied != missedEntries+proposed {
			t.Errorf("member %d applied %d entries", leader+id, member.applied)
		}
	}
}
