package transfer

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/rpc"
)

func TestAChunkWaitsItsTurnForAsLongAsOthersAreStored(t *testing.T) {
	stores := func(ctx context.Context, _, _, _ string, _ io.Reader) (*http.Response, error) {
		reply := httptest.NewRecorder()
		writeStream(ctx, reply, func(func([]byte) error) error { return nil })
		return reply.Result(), nil
	}
	for stored, want := range map[int]time.Duration{0: time.Minute, 4: 3 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s, began := NewSender(Client{Call: stores}, new(cluster.Map), "", time.Minute), time.Now()
			go func() {
				for range stored {
					time.Sleep(30 * time.Second)
					if err := s.Import(t.Context(), NewChunk(0), new(feature.Schema)); err != nil {
						t.Error(err)
					}
				}
			}()
			err := s.OnAnyNode(t.Context(), "it", func(Client) error { return io.ErrUnexpectedEOF })
			if waited := time.Since(began); err == nil || waited != want {
				t.Errorf("beside %d chunks that were stored, got %v after %v", stored, err, waited)
			}
		})
	}
}

func TestAChunkOutwaitsANodeThatIsBusyWithOthers(t *testing.T) {
	t.Parallel()
	for code, waits := range map[string]bool{rpc.BusyCode: true, "catching_up": false} {
		s, tries := NewSender(Client{}, new(cluster.Map), "", 0), 0
		err := s.OnAnyNode(t.Context(), "it", func(Client) error {
			tries++
			if tries < 3 {
				return &rpc.Error{Status: http.StatusServiceUnavailable, Code: code}
			}
			return nil
		})
		if (err == nil) != waits {
			t.Errorf("after %q it ends with %v", code, err)
		}
	}
}
