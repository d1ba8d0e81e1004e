package raft

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/velocity/internal/transport/link"
)

func TestOnlyAppendsThatContinueEachOtherAreJoined(t *testing.T) {
	type shape struct{ to, term, after, entries, commit uint64 }
	var messages []*raftpb.Message
	for _, s := range []shape{
		{1, 1, 10, 2, 5}, {2, 1, 10, 2, 5}, {1, 1, 12, 3, 6}, {2, 1, 13, 1, 6}, {1, 2, 15, 1, 6}, {1, 2, 16, mostJoined, 6},
	} {
		messages = append(messages, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), To: &s.to, Term: &s.term, Index: &s.after, Commit: &s.commit,
			Entries: make([]*raftpb.Entry, s.entries),
		})
	}
	var got []shape
	for _, m := range joinAppends(messages) {
		got = append(got, shape{m.GetTo(), m.GetTerm(), m.GetIndex(), uint64(len(m.GetEntries())), m.GetCommit()})
	}
	want := []shape{{1, 1, 10, 5, 6}, {2, 1, 10, 2, 5}, {2, 1, 13, 1, 6}, {1, 2, 15, 1, 6}, {1, 2, 16, mostJoined, 6}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestJoinedAppendsFitALinksFrame(t *testing.T) {
	var messages []*raftpb.Message
	data := make([]byte, maxMessageBytes/2)
	for after := range uint64(mostJoined) {
		messages = append(messages, &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: &after, Entries: []*raftpb.Entry{{Data: data}}})
	}
	for _, m := range joinAppends(messages) {
		if size := len(Message{decoded: m}.Append(nil)); size > link.MaxFrame {
			t.Fatalf("a message has %d bytes", size)
		}
	}
}

func TestOnlyAcknowledgementsThatTheLastOneRepeatsAreLeftOut(t *testing.T) {
	response := func(to, term, index uint64, reject bool) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: &to, Term: &term, Index: &index, Reject: &reject}
	}
	repeated := []*raftpb.Message{response(1, 2, 5, false), response(1, 2, 7, false)}
	kept := []*raftpb.Message{
		response(3, 2, 5, false), response(1, 1, 5, false), response(1, 2, 6, true), response(1, 2, 9, false),
		response(1, 2, 7, false), {Type: raftpb.MsgStorageAppendResp.Enum()},
	}
	if got := joinAcknowledgements(slices.Concat(repeated, kept)); !slices.Equal(got, kept) {
		t.Errorf("kept %v", got)
	}
}
