package export

import (
	"bytes"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
)

const tenOClock = 1799143200000 // on 2027-01-05

func store(t *testing.T, c *historytest.Cluster, ids ...string) {
	t.Helper()
	number := func(name string) uint8 {
		n, _ := c.Map.Features.FieldNumber(name)
		return n
	}
	chunk := transfer.NewChunk(len(ids))
	for i, id := range ids {
		var b event.Builder
		b.SetIdentifier(number("card"), event.Hash{Hi: uint64(i%2) << 63, Lo: 10})
		b.SetInteger(number("amount"), -5)
		b.SetLabel(number("country"), "é\n")
		chunk.Add(b.Append(nil, c.Hasher, event.Head{ID: id, Time: 123, Version: 1}))
	}
	if err := c.Client.Import(t.Context(), c.Map.Fingerprint, chunk); err != nil {
		t.Fatal(err)
	}
}

// failAfter makes a node fail once it has done some steps.
func failAfter(node cluster.NodeID, steps int64) func(cluster.NodeID) error {
	var done atomic.Int64
	return func(id cluster.NodeID) error {
		if id == node && done.Add(1) > steps {
			return historytest.ErrFault
		}
		return nil
	}
}

func TestEventLines(t *testing.T) {
	c := historytest.Start(t, "secret")
	store(t, c, `a"b`)
	store(t, c, `a"b`)
	var out strings.Builder
	summary, err := Events(t.Context(), &out, Options{Client: c.Client})
	note := fmt.Sprintf(`{"version":2,"cluster_id":%q,"as_of":%d,"kinds":{"account":"key","amount":"integer","card":"key","country":"label",`+
		`"device":"key","email":"email","ip":"ip","merchant":"key"},"types":{"auth":0,"login":0},`+
		`"default_id_memory":true,"counted":true,"total":{"rows":1,"sum":"%d","content":"15637423021079956316","types":"397037263342823156",`+
		`"fields":{"amount":"14632582598527310751","card":"2298512236589058744","country":"17065851353412569093"}}}`,
		c.Map.ID, summary.AsOf.UnixMilli(), xxhash.Sum64String(`a"b`)*247)
	want := `{"id":"a\"b","type":"auth","time":"1970-01-01T00:00:00.123Z",` +
		`"fields":{"card":"00000000000000000000000a","amount":-5,"country":"é\n"},"hashed":"` + c.Map.Fingerprint +
		fmt.Sprintf(`","export_note":%q}`, note) + "\n"
	if err != nil || out.String() != want {
		t.Fatalf("got %s, %v\nwant %s", out.String(), err, want)
	}
}

func TestACopyThatAnErasureGaveASecondHomeIsExportedOnce(t *testing.T) {
	c := historytest.Start(t, "secret")
	store(t, c, "a", "b")
	c.Map.SetTombstones(event.Sequence{}.With(event.Tombstone{At: 1}.Append(nil)))
	c.ManyHomes = true
	if summary, err := Events(t.Context(), new(strings.Builder), Options{Client: c.Client}); err != nil || summary.Rows != 2 {
		t.Errorf("exported %d rows, %v", summary.Rows, err)
	}
}

func TestACopyWhoseHomeMovedWhileItWasForwardedIsExportedOnce(t *testing.T) {
	for change, edit := range map[string]func(*cluster.Map){
		"an erasure": func(m *cluster.Map) {
			m.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(event.Tombstone{At: 1})))
		},
		"features": func(m *cluster.Map) { m.Features = m.Features.Fencing() },
	} {
		c := historytest.Start(t, "secret")
		store(t, c, "a", "b")
		c.NoHomes, c.Guest = true, event.Forward
		c.EditMap(edit)
		if summary, err := Events(t.Context(), io.Discard, Options{Client: c.Client}); err != nil || summary.Rows != 2 {
			t.Errorf("after %s, %d rows were exported: %v", change, summary.Rows, err)
		}
	}
}

func TestACopyWhoseHomeWasLostIsExportedOnce(t *testing.T) {
	c := historytest.Start(t, "secret")
	store(t, c, "a", "b")
	c.NoHomes = true
	c.EditMap(func(m *cluster.Map) { m.Features = m.Features.Renewed(0, nil) })
	if summary, err := Events(t.Context(), io.Discard, Options{Client: c.Client}); err != nil || summary.Rows != 2 {
		t.Errorf("%d rows were exported: %v", summary.Rows, err)
	}
}

func TestEventsSurviveNodesFailing(t *testing.T) {
	c := historytest.Start(t, "secret")
	var ids []string
	for i := range 20_000 {
		ids = append(ids, fmt.Sprint(i))
	}
	store(t, c, ids...)
	c.Fault = failAfter(2, 15_000)
	c.Servers[2].Close()
	var out strings.Builder
	summary, err := Events(t.Context(), &out, Options{Client: c.Client})
	lines := slices.Sorted(strings.Lines(out.String()))
	if err != nil || summary.Rows != 20_000 || len(lines) != 20_000 || len(slices.Compact(lines)) != 20_000 {
		t.Fatalf("got %d lines, %+v, %v", len(lines), summary, err)
	}
}

func TestAShardWithoutAReplicaFailsTheExport(t *testing.T) {
	c := historytest.Start(t, "secret")
	store(t, c, "a")
	c.Fault = func(cluster.NodeID) error { return historytest.ErrFault }
	_, err := Events(t.Context(), io.Discard, Options{Client: c.Client})
	if err == nil || !strings.Contains(err.Error(), "shard 0 on n3") {
		t.Fatalf("got %v", err)
	}
}

func TestEventsThatBeginToExpireFailAnExportThatPromisedAll(t *testing.T) {
	c := historytest.Start(t, "secret")
	store(t, c, "a")
	var asked atomic.Int64
	c.Expired = func() bool { return asked.Add(1) > int64(len(c.Map.Shards)) }
	if _, err := Events(t.Context(), io.Discard, Options{Client: c.Client}); err == nil || !strings.Contains(err.Error(), "began to expire") {
		t.Fatalf("got %v", err)
	}
}

func TestBucketsInBothFormats(t *testing.T) {
	c := historytest.Start(t, "secret")
	c.Buckets = []audit.Bucket{
		{Feature: "f", Key: []string{"0a", `x|y\`}, Start: tenOClock, Value: 3}, {Feature: "g", Key: []string{"|"}, Overflow: true},
	}
	c.Fault = failAfter(2, 0)
	var text, file bytes.Buffer
	_, err := Buckets(t.Context(), &text, Options{Client: c.Client})
	want := `{"feature":"f","key":"0a|x\\|y\\\\","start":"2027-01-05T10:00:00.000Z","value":3}` + "\n" +
		`{"feature":"g","key":"|","start":"1970-01-01T00:00:00.000Z","value":null}` + "\n"
	if err != nil || text.String() != want {
		t.Errorf("got %s, %v", &text, err)
	}
	if _, err := Buckets(t.Context(), &file, Options{Client: c.Client, Format: Parquet}); err != nil {
		t.Fatal(err)
	}
	rows, err := parquet.Read[bucketRow](bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil || !reflect.DeepEqual(rows, []bucketRow{{"f", `0a|x\|y\\`, tenOClock, new(int64(3))}, {"g", "|", 0, nil}}) {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestBucketsThatBreakOffAreNotRepeated(t *testing.T) {
	c := historytest.Start(t, "secret")
	c.Buckets = slices.Repeat([]audit.Bucket{{Feature: "f", Key: []string{"key"}}}, 50_000)
	c.Fault = failAfter(2, 40_000)
	if summary, err := Buckets(t.Context(), io.Discard, Options{Client: c.Client}); err == nil || summary.Rows > 40_000 {
		t.Fatalf("got %+v, %v", summary, err)
	}
}
