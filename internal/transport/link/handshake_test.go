package link

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

func TestANodeTurnsAwayThoseWhoMeantAnother(t *testing.T) {
	m := &cluster.Map{Cluster: "blue", Fingerprint: "f1", ID: "a"}
	n := listen(t, false, func(h *Hello) (Welcome, error) { return Welcome{}, h.Check(m, 2) })
	for complaint, hello := range map[string]Hello{
		"":                       {Peer: true, To: 2, Cluster: "blue", Fingerprint: "f1"},
		`not "green"`:            {To: 2, Cluster: "green", Fingerprint: "f1"},
		"another hashing secret": {To: 2, Cluster: "blue", Fingerprint: "f2"},
		"this is node 2, not 3":  {To: 3, Cluster: "blue", Fingerprint: "f1"},
		"as after a restore":     {To: 2, Cluster: "blue", Fingerprint: "f1", ClusterID: "b"},
		"0 shards, not 7":        {To: 2, Cluster: "blue", Fingerprint: "f1", ClusterID: "a", Shards: 7},
		`not ""`:                 {Peer: true},
	} {
		conn, _, err := Dial(t.Context(), n.Addr().String(), nil, hello)
		if complaint == "" {
			must.Succeed(t, err)
			conn.Close()
		} else if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%+v: got %v, want a refusal with %q", hello, err, complaint)
		}
	}
}

func TestTheEndsAgreeOnTheHighestVersionThatBothSpeak(t *testing.T) {
	addr := listen(t, false, admitAll).Addr().String()
	for dialer, want := range map[versionRange]string{
		{9, 10}: `"link":10`, {10, 11}: `"link":11`, {11, 12}: `"link":11`, {8, 9}: "speaks versions 10 to 11", {12, 13}: "speaks versions 10 to 11",
	} {
		tcp := must.Get(net.Dial("tcp", addr))
		must.Get(tcp.Write(appendFrame(append([]byte(Magic), byte(dialer.newest), 0, 0, 0), fmt.Appendf(nil, `{"oldest_link":%d}`, dialer.oldest))))
		reader := frameReader{source: tcp}
		if welcome := must.Get(reader.next(MaxFrame)); !strings.Contains(string(welcome), want) {
			t.Errorf("a dialer of versions %v got %s, want %s", dialer, welcome, want)
		}
		must.Succeed(t, tcp.Close())
	}
	for dialer, want := range map[versionRange]uint16{{8, 9}: 9, {9, 10}: 10, {10, 11}: 10} {
		if got, err := (versionRange{9, 10}).agree(dialer); got != want {
			t.Errorf("a node of versions 9 and 10 offers a dialer of %v version %d, %v", dialer, got, err)
		}
	}
}

func TestAnUpgradedClusterTakesEarlierCallersButNoEarlierNode(t *testing.T) {
	m := &cluster.Map{Cluster: "blue", Fingerprint: "f1", Active: 2}
	for _, peer := range []bool{false, true} {
		hello := NewHello(m, 1, 2)
		hello.Peer, hello.Speaks = peer, 1
		if err := hello.Check(m, 2); (err != nil) != peer {
			t.Errorf("with peer %v, got %v", peer, err)
		}
	}
}

func TestOnlyNodesOfThisReleaseTakeUpAClusterAtARetiredVersion(t *testing.T) {
	for active, refused := range map[version.Cluster]bool{version.First: true, version.Second: true, version.Oldest().Cluster: false} {
		m := &cluster.Map{Cluster: "blue", Fingerprint: "f1", Active: active}
		last, own := NewHello(m, 1, 2), NewHello(m, 1, 2)
		last.Peer, last.Speaks = true, version.Oldest().Cluster
		own.Peer, own.Speaks = true, version.Newest().Cluster
		if err := last.Check(m, 2); (err != nil) != refused {
			t.Errorf("under version %d, a node of the last release gets %v", active, err)
		}
		must.Succeed(t, own.Check(m, 2))
	}
}

// Such a node would take this release's formats, and might then go back to one that can't read them.
func TestNoCallerStaysWithAnEarlierNodeWhoseClusterIsAtARetiredVersion(t *testing.T) {
	for _, c := range []struct {
		link    uint16
		active  version.Cluster
		refused bool
	}{{spoken.oldest, version.Second, true}, {spoken.oldest, version.Third, false}, {spoken.newest, version.Second, false}} {
		told := Welcome{Link: c.link, Map: &cluster.Map{ID: "a", Active: c.active}}
		for _, err := range []error{told.checkRelease(0), (&Welcome{Link: c.link}).checkRelease(c.active)} {
			if errors.Is(err, ErrRefused) != c.refused {
				t.Errorf("%+v gives %v", c, err)
			}
		}
	}
}

func TestThePreambleNamesTheSender(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	defer listener.Close()
	go func() { _, _, _ = Dial(t.Context(), listener.Addr().String(), nil, Hello{From: 0x0102}) }()
	tcp, err := listener.Accept()
	must.Succeed(t, err)
	defer tcp.Close()
	preamble := make([]byte, PreambleSize)
	_, err = io.ReadFull(tcp, preamble)
	must.Succeed(t, err)
	if from, ok := Sender(preamble); string(preamble) != "\xa7VLK\x0b\x00\x02\x01" || from != 0x0102 || !ok {
		t.Errorf("the preamble %q gave sender %d, %v", preamble, from, ok)
	}
}

func TestIntroduceIgnoresANodeThatHangs(t *testing.T) {
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	defer hung.Close()
	n := listen(t, false, func(*Hello) (Welcome, error) { return Welcome{Secret: []byte("s")}, nil })
	welcome, err := Introduce(t.Context(), []string{hung.Addr().String(), n.Addr().String()}, nil, Hello{})
	if err != nil || string(welcome.Secret) != "s" {
		t.Errorf("got %+v, %v", welcome, err)
	}
}

func TestIntroducePrefersANodeThatHasFoundItsCluster(t *testing.T) {
	withID := func(id string, delay time.Duration) string {
		return listen(t, false, func(*Hello) (Welcome, error) {
			time.Sleep(delay)
			return Welcome{Map: &cluster.Map{ID: id}}, nil
		}).Addr().String()
	}
	welcome, err := Introduce(t.Context(), []string{withID("", 0), withID("a", 50*time.Millisecond)}, nil, Hello{})
	if err != nil || welcome.Map.ID != "a" {
		t.Errorf("got %+v, %v", welcome, err)
	}
}

// FuzzAccept checks that only a well-formed hello with a version that this build speaks gets as far as being admitted.
func FuzzAccept(f *testing.F) {
	preamble := string(binary.LittleEndian.AppendUint16([]byte(Magic), spoken.newest)) + "\x03\x00"
	f.Add(appendFrame([]byte(preamble), []byte(`{"peer":true,"to":1}`)))
	f.Add([]byte(preamble + "\xff\xff\xff\x00"))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		near, far := net.Pipe()
		defer far.Close()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		socket := NewSocket(near)
		conn, err := Accept(socket, scripted{socket, strings.NewReader(string(input))}, false, admitAll)
		if err == nil {
			conn.Close()
			if !strings.HasPrefix(string(input), Magic) || len(input) <= PreambleSize+headerSize ||
				binary.LittleEndian.Uint16(input[len(Magic):]) < spoken.oldest {
				t.Errorf("admitted %q", input)
			}
		}
	})
}

type scripted struct {
	net.Conn
	input io.Reader
}

func (s scripted) Read(b []byte) (int, error) { return s.input.Read(b) }

func TestAHelloHasRoomForAllOfAMapsEpochs(t *testing.T) {
	name := strings.Repeat("n", 63)
	m := &cluster.Map{Cluster: name, ID: "0123456789abcdef", Fingerprint: "0123456789abcdef", Version: 1 << 42}
	for range 1000 {
		m.Epochs = m.Epochs.With(cluster.Epoch{Name: math.MaxUint64, At: 1 << 42, From: 1 << 42, Accepted: true})
	}
	hello := NewHello(m.Stamped(), 1, 2)
	hello.Name, hello.ToName, hello.Addr, hello.Token = name, name, strings.Repeat("a", 260), strings.Repeat("t", 256)
	if text, err := json.Marshal(hello); err != nil || len(text) > maxHello {
		t.Errorf("it takes %d bytes: %v", len(text), err)
	}
}
