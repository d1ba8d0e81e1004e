package transfer_test

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/history/historytest"
	"example.com/velocity/internal/ops/history/transfer"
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
		if refusal, ok := errors.AsType[*transfer.Error](err); !ok || refusal.Code != test.code {
			t.Errorf("%s: got %v, want %s", name, err, test.code)
		}
	}
	if stored := len(c.Log()); stored != 0 {
		t.Errorf("%d events were stored", stored)
	}
}
