package server

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestAnExplanationKeepsToItsNodesMemory(t *testing.T) {
	t.Parallel()
	n, now := startLoneNodeWith(t, 16<<20), time.Now()
	events := make([][]byte, 22_000)
	for i := range events {
		var request intake.Request
		e := intake.Event{ID: strconv.Itoa(i), Type: "auth", Time: now, Fields: []intake.Field{intake.Text("card", "c"), intake.Int("amount", 1)}}
		must.Succeed(t, request.Record(n.operator.Map().Features, n.hasher, &e, now.UnixMilli()))
		events[i] = request.Encoded
	}
	var key event.Event
	must.Succeed(t, errors.Join(key.Decode(events[0]), n.operator.Import(devtest.Context(t), events)))
	devtest.Eventually(t, func() error {
		_, present := n.operator.Explain(t.Context(), 0, "card_spend_24h", key, explain.Page{Limit: 1})
		_, past := n.operator.Past(t.Context(), 0, inspect.PastQuery{Feature: "card_spend_24h", Key: events[0], At: time.Now().UnixMilli()})
		if errors.Is(present, inspect.ErrTooManyEvents) && errors.Is(past, inspect.ErrTooManyEvents) {
			return nil
		}
		return errors.Join(errors.New("they weren't both refused"), present, past)
	})
}
