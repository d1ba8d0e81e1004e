package transfer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
)

func TestNodesRefuseChunksThatWouldCountWrongly(t *testing.T) {
	c := historytest.Start(t, "secret")
	now, ours := time.Now().UnixMilli(), c.Map.Fingerprint
	encode := func(head event.Head) []byte { return new(event.Builder).Append(nil, c.Hasher, head) }
	good := encode(event.Head{ID: "a", Time: now, Version: 1})
	for name, test := range map[string]struct {
		fingerprint string
		event       []byte
		code        string
	}{
		"another secret":    {"0123", good, "wrong_secret"},
		"newer definitions": {ours, encode(event.Head{ID: "a", Time: now, Version: 2}), "catching_up"},
		"an unknown type":   {ours, encode(event.Head{ID: "a", Time: now, Version: 1, Type: 9}), "invalid_event"},
		"the future":        {ours, encode(event.Head{ID: "a", Time: 2 * now, Version: 1}), "invalid_event"},
		"a cut event":       {ours, good[:len(good)-1], "invalid_event"},
	} {
		chunk := transfer.NewChunk(2)
		chunk.Add(good)
		chunk.Add(test.event)
		err := c.Client.Import(t.Context(), test.fingerprint, chunk)
		if refusal, ok := errors.AsType[*rpc.Error](err); !ok || refusal.Code != test.code {
			t.Errorf("%s: got %v, want %s", name, err, test.code)
		}
	}
	if stored := len(c.Log()); stored != 0 {
		t.Errorf("%d events were stored", stored)
	}
}

func TestAChunkIsRefusedIfItsNumbersMeantOtherNamesToItsSender(t *testing.T) {
	c := historytest.Start(t, "secret")
	own, sender := c.Map.Features.Schema, transfer.NewSender(c.Client, c.Map, c.Map.Fingerprint, time.Second)
	swapped := slices.Clone(own.Fields)
	swapped[0], swapped[1] = swapped[1], swapped[0]
	send := func(under feature.Schema) error {
		chunk := transfer.NewChunk(1)
		chunk.Add(new(event.Builder).Append(nil, c.Hasher, event.Head{ID: "a", Time: time.Now().UnixMilli(), Version: 1}))
		return sender.Import(t.Context(), chunk, &under)
	}
	for name, abandoned := range map[string]feature.Schema{
		"swapped fields": {Fields: swapped, Types: own.Types},
		"another type":   {Fields: own.Fields, Types: []string{"refund"}},
		"one more type":  {Fields: own.Fields, Types: append(slices.Clip(own.Types), "refund")},
	} {
		if err := send(abandoned); err == nil || len(c.Log()) > 0 {
			t.Errorf("with %s, got %v, and %d events are stored", name, err, len(c.Log()))
		}
	}
	if err := send(feature.Schema{Fields: own.Fields[:1], Types: own.Types[:1]}); err != nil {
		t.Errorf("under an earlier schema, got %v", err)
	}
}
