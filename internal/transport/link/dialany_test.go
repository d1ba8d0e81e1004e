package link

import (
	"errors"
	"net"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

// answering returns the address of a node that gives one dialer a verdict.
func answering(t *testing.T, verdict error) string {
	t.Helper()
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	go func() {
		defer listener.Close()
		socket := NewSocket(must.Get(listener.Accept()))
		if conn, err := Accept(socket, socket, false, func(*Hello) (Welcome, error) { return Welcome{}, verdict }); err == nil {
			<-t.Context().Done()
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestADialerHearsOfAForkThoughItsNextAddressAnswers(t *testing.T) {
	t.Parallel()
	answer := must.Get(DialAny(t.Context(), []string{answering(t, cluster.ErrForked), answering(t, nil)}, nil, Hello{}))
	defer answer.Conn.Close()
	if !errors.Is(answer.Passed, cluster.ErrForked) {
		t.Errorf("it passed over %v", answer.Passed)
	}
}
