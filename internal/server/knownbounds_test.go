package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAChangeOfFeaturesWithAVersionIsLoggedAsUnknown(t *testing.T) {
	const path = "/v1/admin/features/if-version/"
	var log strings.Builder
	routes := http.NewServeMux()
	routes.Handle("POST "+path+"{version}", http.NotFoundHandler()) // as package admin has it
	r := httptest.NewRequestWithContext(withConnection(t.Context(), new(connection)), http.MethodPost, path+"7", nil)
	unstarted(Config{Log: slog.New(slog.NewTextHandler(&log, nil))}).adminAction(routes).ServeHTTP(httptest.NewRecorder(), r)

	var broken error
	if !strings.Contains(log.String(), path) {
		broken = fmt.Errorf("the log has %s", &log)
	}
	knownbug.Shows(t, "features apply --if-version is logged without its path", broken, `"admin action".*url=\(unknown\)`)
}

func TestKnownBugThreeCallersBatchesTakeFarMoreThanTheMemoryForRequests(t *testing.T) {
	const memory, features, batch = 256 << 20, 512, 1000
	e := &entrance{buffers: newBuffers(memory, true)}
	e.openAccounts(func(string, host.Rounds) *client.Client { return nil }, func() int { return features })

	var granted int64
	for _, caller := range []string{"a", "b", "c"} {
		a := e.accounts.of(accountKey{caller: caller})
		if size := a.BytesFor(batch); a.Memory.Take(size) {
			granted += size
		}
	}
	var broken error
	if granted > memory/2 { // four times their share
		broken = fmt.Errorf("batches of %d MiB were let in, and requests may take %d", granted>>20, memory/8>>20)
	}
	knownbug.Shows(t, "large batches pass the bound on memory", broken, "were let in")
}
