package conformance

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
)

// cardNumber is a test number that card networks publish.
const cardNumber = 4012888888881881

func expectNoCardNumber(t *testing.T, where string, data []byte) {
	t.Helper()
	digits := strconv.Itoa(cardNumber)
	for _, form := range [][]byte{
		[]byte(digits), hex.AppendEncode(nil, []byte(digits)), binary.AppendVarint(nil, cardNumber),
		binary.LittleEndian.AppendUint64(nil, cardNumber), binary.BigEndian.AppendUint64(nil, cardNumber),
	} {
		if bytes.Contains(data, form) {
			t.Errorf("the card number is in %s, as %q", where, form)
		}
	}
}

func TestACardNumberIsKeptNowhere(t *testing.T) {
	t.Parallel()
	cluster, digits := startCluster(t, 4), strconv.Itoa(cardNumber)
	s := newSession(t, cluster, nil)
	sent := s.auth(fields{"card": digits, "merchant": digits, "email": digits, "ip": digits, "outcome": "a label in plain text"})
	for _, way := range interfaces {
		s.call = way.connect(t, cluster.Nodes[0].Addr)
		s.send(sent)
		for _, r := range []request{
			sent, {fields: sent.fields}, sent.with("card", strings.Repeat(digits, 99)), sent.with("crad", digits),
		} {
			reply, err := s.try(r)
			expectNoCardNumber(t, "a reply over "+way.name, fmt.Appendf(nil, "%+v %v", reply, err))
		}
	}
	for _, body := range []string{
		`{"id": "n", "type": "auth", "fields": {"card": N, "email": N, "ip": N}}`, `{"fields": {"card": N,}}`, `card=N`,
	} {
		reply, err := post(t.Context(), "http://"+cluster.Nodes[0].Addr+"/v1/events", []byte(strings.ReplaceAll(body, "N", digits)))
		expectNoCardNumber(t, "the reply to "+body, fmt.Appendf(nil, "%+v %v", reply, err))
	}
	s.recompute()

	for _, node := range cluster.Nodes {
		expectNoCardNumber(t, node.Name+"'s metrics", get(t, "http://"+node.Addr+"/metrics"))
	}
	for _, command := range [][]string{{"status", "--json"}, {"export", "events"}, {"export", "buckets"}} {
		result := devtest.Run(t, append(command, "--addr", cluster.Nodes[0].Addr)...)
		expectNoCardNumber(t, fmt.Sprint(command), []byte(result.Stdout+result.Stderr))
		if result.Code != 0 {
			t.Errorf("%v: %+v", command, result)
		}
	}
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	if !searchFiles(t, cluster.Dir, sent.fields["outcome"]) {
		t.Error("no file has the event's label, so the search proves nothing")
	}
}

// searchFiles checks every file and log under dir, and reports whether any holds the control text.
func searchFiles(t *testing.T, dir, control string) (found bool) {
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		expectNoCardNumber(t, path, append(data, path...))
		found = found || bytes.Contains(data, []byte(control))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func get(t *testing.T, url string) []byte {
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s, %v", url, response.Status, err)
	}
	return body
}
