package server

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
)

// greetAs opens a link as a client of some release does, and keeps it alive.
func greetAs(t *testing.T, addr string, hello link.Hello, release version.Formats) (net.Conn, link.Welcome) {
	t.Helper()
	socket := must.Get(net.Dial("tcp", addr))
	t.Cleanup(func() { _ = socket.Close() })
	must.Succeed(t, socket.SetDeadline(time.Now().Add(devtest.Patience)))
	hello.OldestLink, hello.Speaks = release.Link, release.Cluster
	text := must.Get(json.Marshal(hello))
	greeting := binary.LittleEndian.AppendUint32([]byte(link.Magic), uint32(release.Link)) // and no node's id
	must.Get(socket.Write(append(binary.LittleEndian.AppendUint32(greeting, uint32(len(text))), text...)))
	var size uint32
	var welcome link.Welcome
	must.Succeed(t, binary.Read(socket, binary.LittleEndian, &size))
	must.Succeed(t, json.NewDecoder(io.LimitReader(socket, int64(size))).Decode(&welcome))
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = socket.Write(make([]byte, 4))
		}
	}()
	return socket, welcome
}

func TestAClientOfTheLastReleaseIsMadeToRelayOnceAKeyIsPlaced(t *testing.T) {
	t.Parallel()
	const features = "fields: {a: key, b: key}\nfeatures:\n- name: f\n  events: e\n  by: [a, b]\n  window: 1h\n"
	file := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(file, []byte(features), 0o600))
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Features: file})
	addr, hello := c.Nodes[0].Addr, link.NewHello(must.Get(c.Admin.Map(t.Context())), 0, 1)
	hello.Relay = true
	socket, welcome := greetAs(t, addr, hello, version.Oldest())
	if !welcome.MayHash {
		t.Errorf("with no key placed, the welcome is %+v", welcome)
	}

	must.Get(c.Admin.ApplyFeatures(t.Context(), []byte(features+"  place_by: a\n"), false))
	if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the link with that welcome stays open")
	}
	for release, mayHash := range map[version.Formats]bool{version.Oldest(): false, version.Newest(): true} {
		if _, welcome := greetAs(t, addr, hello, release); welcome.MayHash != mayHash || !welcome.MayWrite {
			t.Errorf("release %s gets the welcome %+v", release.Release, welcome)
		}
	}
}
