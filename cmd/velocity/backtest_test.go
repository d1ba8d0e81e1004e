package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

type servedReply struct {
	AsOf     string `json:"as_of"`
	ID, Time string
	Features map[string]struct {
		Reason string
		Value  any
	}
}

// serveOneByOne returns the events as JSON Lines, each with the as_of of its reply as arrived.
func serveOneByOne(t *testing.T, node *devcluster.Node, count int) (lines []byte, replies []servedReply) {
	random, began := rand.New(rand.NewPCG(1, 0)), time.Now()
	pick := func(of ...any) any { return of[random.IntN(len(of))] }
	for range count {
		id := random.IntN(count * 2 / 3)
		age := []time.Duration{-time.Second / 10, time.Second / 2, 20 * time.Second, 6 * time.Minute}[id%4] * time.Duration(id)
		e := map[string]any{
			"id": fmt.Sprint("e", id), "type": pick("auth", "auth", "auth", "login", "quote"),
			"time": began.Add(-age).UnixMilli() - int64(pick(0, 0, 70_000).(int)),
			"fields": map[string]any{ // an id keeps its card, since the cluster's secret would break a tie between two
				"card": pick(id%7, id%7, nil), "device": pick("x", "y"), "outcome": pick("approved", "declined", nil),
				"amount": pick(id, id, random.IntN(400), nil, "many"),
			},
		}
		response, err := http.Post("http://"+node.Addr+"/v1/events", "", bytes.NewReader(must.Get(json.Marshal(e))))
		must.Succeed(t, err)
		var reply servedReply
		must.Succeed(t, json.NewDecoder(response.Body).Decode(&reply))
		must.Succeed(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			t.Fatalf("%v got %s", e, response.Status)
		}
		e["arrived"] = reply.AsOf
		lines, replies = append(append(lines, must.Get(json.Marshal(e))...), '\n'), append(replies, reply)
	}
	return lines, replies
}

func TestABacktestEqualsWhatWasServed(t *testing.T) {
	t.Parallel()
	features, input := must.Get(filepath.Abs("../../internal/ops/backtest/testdata/features.yaml")), filepath.Join(t.TempDir(), "sent.jsonl")
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: features})
	lines, replies := serveOneByOne(t, c.Nodes[0], 300)
	must.Succeed(t, os.WriteFile(input, lines, 0o600))
	expect(t, 1, "would overwrite the input", "backtest", "--features", features, "-o", input, input)
	expect(t, 1, "must end in .jsonl", "backtest", "--features", features, "-o", input+".gz", input)
	rows := json.NewDecoder(strings.NewReader(expect(t, 0, "Wrote 300 rows", "backtest", "--features", features, "-o", "-", input).Stdout))
	for i, reply := range replies {
		var row map[string]any
		must.Succeed(t, rows.Decode(&row))
		if row["id"] != reply.ID || row["time"] != reply.Time || len(row) < 2+len(reply.Features) {
			t.Fatalf("row %d is %v, for %+v", i, row, reply)
		}
		delete(row, "id")
		delete(row, "time")
		for name, value := range row {
			if served := reply.Features[name]; value != served.Value && served.Reason != "correcting" {
				t.Errorf("row %d has %s = %v, and %+v was served", i, name, value, served)
			}
		}
	}

	expectOutput(t, c, "export events -o "+input, 0)
	exported := bytes.Count(must.Get(os.ReadFile(input)), []byte("\n"))
	expect(t, 0, fmt.Sprintf("Wrote %d rows", exported), "backtest", "--features", features, "-o", input+".parquet", input)
}
