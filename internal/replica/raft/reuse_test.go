package raft

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func FuzzUnmarshalAgreesWithTheLibrary(f *testing.F) {
	whole := Message{decoded: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: new(uint64(2)), Term: new(uint64(3)), Commit: new(uint64(9)), Context: []byte("after the entries"),
		Entries: []*raftpb.Entry{
			{Index: new(uint64(1)), Data: []byte("rows")}, {Index: new(uint64(2))}, {Data: []byte{}},
			{Type: raftpb.EntryConfChangeV2.Enum(), Data: bytes.Repeat([]byte{7}, 200)},
		},
	}}.Append(nil)
	for size := range len(whole) + 1 {
		f.Add(whole[:size])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		got, want := new(raftpb.Message), new(raftpb.Message)
		err, wantErr := unmarshal(encoded, got), proto.Unmarshal(encoded, want)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Errorf("got %v and %v, want %v and %v", got, err, want, wantErr)
		}
	})
}

func TestAnEntryIsReusedOnlyOnceItHasLeftTheTailAndNoMessageHasIt(t *testing.T) {
	const beingSent, sent, left, inTail = 1, 2, 3, 4
	g, data := new(Group), map[uint64][]byte{}
	for index := uint64(beingSent); index <= inTail; index++ {
		data[index] = []byte("rows")
		g.Release(Entry{Index: index, Data: data[index]})
	}
	send := func(index uint64) Message {
		return Message{sending: g.recycler.noteSent(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(index)}}})}
	}
	send(beingSent).Release()
	send(beingSent) // to another member
	send(sent).Release()
	send(inTail)
	g.recycler.recycle(left)
	for index := uint64(beingSent); index <= inTail; index++ {
		if reused := string(data[index]) != "rows"; reused != (index == sent || index == left) {
			t.Errorf("for entry %d, reused is %v", index, reused)
		}
	}
}
