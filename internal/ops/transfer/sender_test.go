package transfer

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestAChunkWaitsItsTurnForAsLongAsOthersAreStored(t *testing.T) {
	t.Parallel()
	stores := func(ctx context.Context, _, _, _ string, _ io.Reader) (*http.Response, error) {
		reply := httptest.NewRecorder()
		writeStream(ctx, reply, func(func([]byte) error) error { return nil })
		return reply.Result(), nil
	}
	s, began := NewSender(Client{Call: stores}, new(cluster.Map), "", time.Hour), time.Now().Add(-2*time.Hour)
	if !s.outOfPatience(began) {
		t.Error("it goes on though nothing has been stored")
	}
	must.Succeed(t, s.Import(t.Context(), NewChunk(0), new(feature.Schema)))
	if s.outOfPatience(began) {
		t.Error("it gives up though another chunk has just been stored")
	}
}

func TestAChunkOutwaitsANodeThatIsBusyWithOthers(t *testing.T) {
	t.Parallel()
	for code, waits := range map[string]bool{busyCode: true, "catching_up": false} {
		s, tries := NewSender(Client{}, new(cluster.Map), "", 0), 0
		err := s.OnAnyNode(t.Context(), "it", func(Client) error {
			tries++
			if tries < 3 {
				return &Error{Status: http.StatusServiceUnavailable, Code: code}
			}
			return nil
		})
		if (err == nil) != waits {
			t.Errorf("after %q it ends with %v", code, err)
		}
	}
}
