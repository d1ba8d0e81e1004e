package main

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

var aCard = client.Text("card", "c")

func TestACallerWithAnOldMapCallsNoNewNameAMistake(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	ctx, old := devtest.Context(t), newShopper(t, c, "c", true)
	expectOutput(t, c, "features apply "+editedFeatures(t, "fields:\n", "fields:\n  phone: key\n",
		"features:\n", "features:\n  - {name: refunds, events: [refund], by: [card], window: 1h}\n"), 0)

	for _, e := range []client.Event{
		{ID: "new field", Type: "auth", Fields: []client.Field{aCard, client.Text("phone", "p")}},
		{ID: "new type", Type: "refund", Fields: []client.Field{aCard}},
	} {
		if _, err := old.Record(ctx, e); err != nil {
			t.Errorf("%s: %v", e.ID, err)
		}
	}
	if reply, err := old.Counts(ctx, client.Query{Fields: []client.Field{aCard}, Features: []string{"refunds"}}); len(reply.Features) != 1 {
		t.Errorf("a read of a new feature gives %+v, %v", reply, err)
	}
	done := make(chan *client.Call, 1)
	call := &client.Call{Timeout: client.MaxTimeout, Done: func(call *client.Call) { done <- call }}
	must.Succeed(t, old.StartRecord(call, &client.Event{ID: "typo", Type: "refnud"}))
	if mistake, ok := errors.AsType[*client.Error]((<-done).Reply.Err()); !ok || mistake.Code != "unknown_type" {
		t.Errorf("a typo gives %+v", call.Reply)
	}
}

func TestNoNameOrTimeIsAMistakeWithoutAMajoritysWord(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3})
	caller, later := newShopper(t, c, "c", false), time.Now().Add(time.Hour).Truncate(time.Millisecond)
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	for _, e := range []client.Event{
		{ID: "field", Type: "auth", Fields: []client.Field{aCard, client.Text("phone", "p")}},
		{ID: "type", Type: "refund", Fields: []client.Field{aCard}},
		{ID: "time", Type: "auth", Time: later, Fields: []client.Field{aCard}},
	} {
		reply, err := caller.Record(t.Context(), e)
		f, listed := reply.Feature("card_auths_1m")
		if !errors.Is(err, client.ErrRefused) || listed != (e.Type == "auth") || listed && (f.Status != client.Unavailable || f.Reason == "") ||
			reply.Time.Equal(later) != (e.ID == "time") {
			t.Errorf("%s: got %+v, %v", e.ID, reply, err)
		}
	}
	reply, err := caller.Counts(t.Context(), client.Query{Fields: []client.Field{aCard}, Features: []string{"refunds"}})
	if f, _ := reply.Feature("refunds"); err != nil || f.Status != client.Unavailable {
		t.Errorf("a read gives %+v, %v", reply, err)
	}
}
