package importer

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// recordNotes returns a function that delivers the import's notes once more, as a node does that was paused with them in its socket.
func recordNotes(t *testing.T, o *Options) (deliver func()) {
	t.Helper()
	var mu sync.Mutex
	var notes [][]byte
	client := o.Client
	o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if path == transfer.Prefix+"note" {
			note := must.Get(io.ReadAll(body))
			mu.Lock()
			notes, body = append(notes, note), bytes.NewReader(note)
			mu.Unlock()
		}
		return client.Call(ctx, addr, method, path, body)
	}
	return func() {
		for _, note := range notes {
			reply, err := client.Call(t.Context(), client.Addr, http.MethodPost, transfer.Prefix+"note", bytes.NewReader(note))
			must.Succeed(t, err)
			must.Succeed(t, reply.Body.Close())
		}
	}
}

func TestALateNoteDoesNotUndoWhatCameAfterIt(t *testing.T) {
	t.Parallel()
	whole := exported(t, startWithRows(t, 3), export.Options{})
	part, c := strings.SplitAfter(whole, "\n")[0], historytest.Start(t, "secret")
	for _, backup := range []string{whole, part, whole} {
		o := optionsFor(t, c, backup)
		deliver := recordNotes(t, &o)
		must.Get(Run(t.Context(), o))
		must.Get(c.Client.TakeNote(t.Context(), control.Note{}, c.Map.Features.Version))
		if deliver(); waits(t, c) || !minuteIsWholeTomorrow(c.Map) {
			t.Errorf("after the loss was accepted, the hour waits: %v, and the gap has an end: %v", waits(t, c), minuteIsWholeTomorrow(c.Map))
		}
		running := whileRestoring(t, c, optionsFor(t, c, part+part))
		c.EditMap(func(m *cluster.Map) { m.Features = running.Features })
		if deliver(); minuteIsWholeTomorrow(c.Map) {
			t.Error("the notes of an earlier restore ended the gap of one that runs")
		}
	}
}
