package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/control"
)

func TestAnAnswerIsClassedByItsStatusAndNotItsWords(t *testing.T) {
	for _, c := range []struct {
		status        int
		body, message string
		refused       bool
	}{
		{http.StatusConflict, `{"error": {"code": "refused", "message": "no"}}`, "no", true},
		{http.StatusServiceUnavailable, `{"error": {"code": "unavailable", "message": "refused: by a peer"}}`, "refused: by a peer", false},
		{http.StatusBadGateway, "a proxy's page\n", "node answered 502 Bad Gateway: a proxy's page", false},
		{http.StatusBadGateway, `{"error": null}`, `node answered 502 Bad Gateway: {"error": null}`, false},
	} {
		var call Caller = func(context.Context, string, string, string, io.Reader) (*http.Response, error) {
			reply := httptest.NewRecorder()
			reply.WriteHeader(c.status)
			_, err := reply.WriteString(c.body)
			return reply.Result(), err
		}
		err := call.Ask(t.Context(), "node", http.MethodGet, "/", nil, Discard)
		if AnswerIn(err).Message != c.message || errors.Is(err, control.ErrRefused) != c.refused || (ClassOf(err) == Refused) != c.refused {
			t.Errorf("%s gave %v, of class %d", c.body, err, ClassOf(err))
		}
	}
}
