package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// A deaf connection ends a handshake after its first message.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

func TestOnlyAHandshakeThatWentWrongIsLogged(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	dial := func() *net.TCPConn {
		socket := must.Get(net.DialTCP("tcp", nil, must.Get(net.ResolveTCPAddr("tcp", c.Nodes[0].Addr))))
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
	probe, distrustful := dial(), &tls.Config{ServerName: "localhost"}
	_ = tls.Client(deaf{probe}, distrustful).Handshake()
	must.Succeed(t, probe.CloseWrite())
	must.Get(io.ReadAll(probe))
	_ = tls.Client(dial(), distrustful).Handshake()
	devtest.Eventually(t, func() error {
		if !strings.Contains(c.Nodes[0].LogTail(), "handshake failed") {
			return errors.New("nothing is logged")
		}
		return nil
	})
	if log := c.Nodes[0].LogTail(); !strings.Contains(log, "bad certificate") {
		t.Errorf("the warning isn't about the certificate:\n%s", log)
	}
}
