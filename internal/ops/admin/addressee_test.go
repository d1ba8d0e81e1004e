package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestAConnectionToTheWrongNodeIsNotKept(t *testing.T) {
	h := new(handler)
	h.Self = 2
	server := httptest.NewServer(reply(func(r *http.Request) (bool, error) { return true, h.checkAddressee(r) }))
	defer server.Close()
	for meant, closes := range map[string]bool{"1": true, "2": false} {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"?node="+meant, nil))
		response, err := server.Client().Do(request)
		must.Succeed(t, err)
		must.Succeed(t, response.Body.Close())
		if response.Close != closes {
			t.Errorf("node 2 was asked for node %s, and closed the connection: %v", meant, response.Close)
		}
	}
}
