package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// wholePastReply is encoded and decoded in one piece, by the library.
type wholePastReply struct {
	explain.Past
	Refusal string
}

func TestAStreamedPastIsWhatTheLibraryWritesAndReads(t *testing.T) {
	for _, copies := range [][]explain.Copy{nil, {{Text: `a"]`}}, slices.Repeat([]explain.Copy{{Text: "b", Index: 7}}, 1000)} {
		want := pastReply{Past: explain.Past{Copies: copies, Later: []event.Hash{{Hi: 1}}, Expired: true, KeptFrom: 5}, Refusal: "no"}
		var streamed bytes.Buffer
		var whole wholePastReply
		must.Succeed(t, want.writeJSON(&streamed))
		must.Succeed(t, json.Unmarshal(streamed.Bytes(), &whole))
		if copies == nil {
			whole.Copies = nil
		}
		for _, text := range []string{streamed.String(), string(must.Get(json.Marshal(whole)))} {
			got := pastReply{admit: func(int) error { return nil }}
			if got.readJSON(strings.NewReader(text[:len(text)/2])) == nil || got.readJSON(strings.NewReader(text[:len(text)-1])) == nil {
				t.Error("a reply that was cut short passed")
			}
			must.Succeed(t, got.readJSON(strings.NewReader(text)))
			if got.admit, got.admitted = nil, 0; !reflect.DeepEqual(got, want) {
				t.Errorf("%.200s gave %d copies", text, len(got.Copies))
			}
		}
	}
}

func TestAStreamedPastHasEveryMember(t *testing.T) {
	for field := range reflect.TypeFor[explain.Past]().Fields() {
		if field.Name != copiesMember && new(pastReply).otherMembers()[field.Name] == nil {
			t.Errorf("it lacks %s", field.Name)
		}
	}
}

func TestAllShardsPastsTogetherKeepToTheRoom(t *testing.T) {
	var text bytes.Buffer
	must.Succeed(t, (&pastReply{Past: explain.Past{Copies: make([]explain.Copy, 15_000)}}).writeJSON(&text))
	claim := inspect.NewRoom(32 << 20).Claim(t.Context())
	defer claim.End()
	admit := admitWithin(claim)
	for _, want := range []error{nil, inspect.ErrTooManyEvents} {
		reply := pastReply{admit: admit}
		if must.Succeed(t, reply.readJSON(bytes.NewReader(text.Bytes()))); !errors.Is(reply.err, want) {
			t.Errorf("got %v, want %v", reply.err, want)
		}
	}
}
