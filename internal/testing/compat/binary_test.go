package compat

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/backup"
	"example.com/velocity/internal/ops/importer"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestMain(m *testing.M) { devtest.Main(m) }

var keep = flag.String("keep", "", "keep the files that the binary has just written in this new folder")

// An output is a folder of what only the real binary writes. Its cluster took a few payments at one time, and erased the first one's card.
type output string

const outputPayments = 20

func (o output) path(name string) string { return filepath.Join(string(o), name) }
func (o output) read(name string) []byte { return must.Get(os.ReadFile(o.path(name))) }

func (o output) time() time.Time {
	return time.UnixMilli(must.Get(strconv.ParseInt(string(o.read("time")), 10, 64)))
}

func TestArchivedOutputOfTheBinary(t *testing.T) {
	for _, release := range must.Get(os.ReadDir("testdata/binary")) {
		t.Run(release.Name(), output(filepath.Join("testdata/binary", release.Name())).check)
	}
}

func TestFreshOutputOfTheBinary(t *testing.T) {
	o, dir, now := output(cmp.Or(*keep, t.TempDir())), t.TempDir(), time.Now().UnixMilli()
	writeFile(t, o.path("time"), fmt.Append(nil, now))
	writeFile(t, filepath.Join(dir, "credentials", security.SecretFile), []byte(secret))
	n := devtest.Start(t, devcluster.Options{Nodes: 1, Dir: dir}).Nodes[0]
	for i := range outputPayments {
		body := fmt.Sprintf(`{"id":"payment-%d","type":"auth","time":%d,"fields":{"card":"card-%[1]d","device":"d","amount":%[1]d,"country":"FR"}}`, i, now)
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+n.Addr+"/v1/events?timeout_ms=20000", strings.NewReader(body)))
		reply, err := http.DefaultClient.Do(request)
		must.Succeed(t, err)
		must.Succeed(t, reply.Body.Close())
	}
	mustRun(t, n.Addr, "erase", "--yes", "--wait", "card=card-0")
	o.writeFrom(t, n.Addr)
	n.Kill()
	writeFile(t, o.path("identity"), must.Get(os.ReadFile(filepath.Join(n.DataDir, "identity"))))
	var packed bytes.Buffer
	compressed := gzip.NewWriter(&packed)
	must.Get(compressed.Write(must.Get(os.ReadFile(must.Get(witness.Paths(n.DataDir))[0]))))
	must.Succeed(t, compressed.Close())
	writeFile(t, o.path("witness.gz"), packed.Bytes())
	o.check(t)
}

// outputFiles are what writeFrom takes from a cluster.
var outputFiles = []string{"backup", "export.jsonl", "export.parquet"}

func (o output) writeFrom(t *testing.T, addr string) {
	mustRun(t, addr, "backup", o.path("backup"))
	mustRun(t, addr, "export", "events", "-o", o.path("export.jsonl"))
	mustRun(t, addr, "export", "events", "--arrived", "-o", o.path("export.parquet"))
}

func mustRun(t *testing.T, addr string, command ...string) {
	if result := devtest.Run(t, append(command, "--addr", addr)...); result.Code != 0 {
		t.Fatalf("%s gave %+v", command, result)
	}
}

func writeFile(t *testing.T, path string, data []byte) string {
	must.Succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
	must.Succeed(t, os.WriteFile(path, data, 0o600))
	return path
}

func (o output) check(t *testing.T) {
	for _, name := range outputFiles {
		o.checkLoading(t, name)
	}
	o.checkWitness(t)
	o.checkIdentity(t)
}

// load restores or imports one of the outputFiles. An import may be --complete.
func (o output) load(t *testing.T, c *historytest.Cluster, name string, complete bool) {
	var err error
	if name == "backup" {
		sender := transfer.NewSender(c.Client, c.Map, c.Map.Fingerprint, time.Second)
		options := backup.Options{Store: must.Get(objects.Open(o.path(name))), Cluster: sender, Patience: 1, Log: slog.New(slog.DiscardHandler), Progress: func(backup.Report) {}}
		_, _, err = (&backup.Restore{Options: options, Hasher: hasher}).Run(t.Context())
		if until := time.UnixMilli(c.Map.Coverage.HasUntil(0)); until.Sub(o.time()).Abs() > time.Hour/2 {
			t.Errorf("the backup vouches for the events until %v", until)
		}
	} else {
		_, err = importer.Run(t.Context(), importer.Options{Files: []string{o.path(name)}, Client: c.Client, Hasher: hasher, Complete: complete})
	}
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
}

// checkLoading sets a cluster's clock back to the payments, so that they never expire.
func (o output) checkLoading(t *testing.T, name string) {
	c := historytest.Start(t, secret)
	c.Ahead = time.Until(o.time().Add(time.Hour))
	o.load(t, c, name, false)
	var want [][]byte
	for n := range outputPayments {
		fields := []intake.Field{intake.Text("device", "d"), intake.Int("amount", int64(n)), intake.Text("country", "FR")}
		if n > 0 {
			fields = append(fields, intake.Text("card", fmt.Sprint("card-", n)))
		}
		var request intake.Request
		payment := intake.Event{ID: fmt.Sprint("payment-", n), Type: "auth", Time: o.time(), Fields: fields}
		must.Succeed(t, request.Record(c.Map.Features, hasher, &payment, o.time().UnixMilli()))
		want = append(want, request.Encoded)
	}
	if got, want := contentsByID(t, c.Log()), contentsByID(t, want); !maps.Equal(got, want) {
		t.Errorf("%s has the events %x, want %x", name, got, want)
	}
	if count := c.Map.Tombstones.Len(); count != 1 {
		t.Errorf("%s has %d tombstones", name, count)
	}
}

func contentsByID(t *testing.T, events [][]byte) map[string]string {
	contents := map[string]string{}
	for _, encoded := range events {
		var e event.Event
		must.Succeed(t, e.Decode(encoded))
		contents[string(e.ID())] = string(e.Content())
	}
	return contents
}

// checkWitness would find one that isn't understood empty.
func (o output) checkWitness(t *testing.T) {
	dir := t.TempDir()
	writeFile(t, must.Get(witness.Paths(dir))[0], must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(o.read("witness.gz")))))))
	defer func() { must.Succeed(t, witness.Remove(dir)) }()
	w := must.Get(witness.Open(dir, 0))
	defer w.Close()
	if _, end := w.WAL(); end == 0 || w.Anchor() == 0 || w.Forgot() {
		t.Errorf("the witness has the write-ahead log end at %d, with the anchor %x", end, w.Anchor())
	}
	for slot := range uint16(2) { // the control shard and the other
		if r := w.Shard(slot); r.Standing != witness.Proven || r.RaftID == 0 || r.Seq == 0 {
			t.Errorf("the witness has in slot %d: %+v", slot, r)
		}
	}
}

func (o output) checkIdentity(t *testing.T) {
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, "identity"), o.read("identity"))
	secretFile := writeFile(t, filepath.Join(t.TempDir(), security.SecretFile), []byte(secret))
	result := devtest.Run(t, "serve", "--name", "other", "--listen", "127.0.0.1:0", "--data-dir", dir, "--secret-file", secretFile)
	if result.Code != 1 || !strings.Contains(result.Stderr, "node n1 of cluster") {
		t.Errorf("another node that is started on the folder gives %+v", result)
	}
}
