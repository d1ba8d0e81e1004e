package server

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestARequestThatMovesToNetHTTPKeepsItsDeadline(t *testing.T) {
	near, far := net.Pipe()
	defer time.AfterFunc(devtest.Patience, func() { _ = far.Close() }).Stop()
	c := &connection{replay: &replay{Conn: near}, port: &port{http: &handoff{connections: make(chan net.Conn, 1)}}}
	(&visitor{conn: c}).Return(nil, time.Now())
	must.Succeed(t, c.SetReadDeadline(time.Now().Add(time.Hour)))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("reading gave %v", err)
	}
}
