package export

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// A shard that begins to retire during an export hands its events to one that is yet to be read.
func TestACopyWithTwoHomesIsExportedOnceUnderTheFirstDefinitions(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	store(t, c, "a", "b")
	c.ManyHomes = true
	if summary := must.Get(Events(t.Context(), io.Discard, Options{Client: c.Client})); summary.Rows != 2 {
		t.Errorf("2 events gave %d rows", summary.Rows)
	}
}

func TestAnExportBy03IsRefused(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret").Client
	response, err := c.Call(t.Context(), c.Addr, http.MethodGet, transfer.Prefix+"events?shard=0&node=2&id_prefix=&guests=true&renewed_in=0", nil)
	must.Succeed(t, err)
	defer response.Body.Close()
	if reply := must.Get(io.ReadAll(response.Body)); !bytes.Contains(reply, []byte("would lack the erasures")) {
		t.Errorf("got %q", reply)
	}
}
