package roundtrip

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// A body is a request, and a line of an import file.
type body struct {
	ID     string         `json:"id"`
	Type   string         `json:"type"`
	Time   int64          `json:"time"`
	Fields map[string]any `json:"fields"`
}

// traffic makes copies of few ids on few keys, so that many are retries, or differ in time, fields or both.
// Their times lie up to each of the ages in the past.
func traffic(seed uint64, copies int, ages ...time.Duration) (bodies []body) {
	random, now := rand.New(rand.NewPCG(seed, 0)), time.Now().UnixMilli()
	for len(bodies) < copies {
		b := body{
			ID: fmt.Sprint("e", random.IntN(copies/3)), Type: []string{"auth", "login"}[random.IntN(2)],
			Time:   now - random.Int64N(ages[random.IntN(len(ages))].Milliseconds()),
			Fields: map[string]any{"amount": random.IntN(7) - 3, "ip": fmt.Sprint("192.0.2.", random.IntN(4))},
		}
		if len(bodies) > 0 && random.IntN(4) == 0 {
			earlier := bodies[random.IntN(len(bodies))]
			b.ID, b.Type, b.Time = earlier.ID, earlier.Type, earlier.Time
		}
		for _, field := range []string{"card", "device", "account", "merchant", "email"} {
			if n := random.IntN(6); n > 0 {
				b.Fields[field] = fmt.Sprint(field, n)
			}
		}
		bodies = append(bodies, b)
		if random.IntN(5) == 0 {
			bodies = append(bodies, b)
		}
	}
	return bodies
}

var (
	liveAges    = []time.Duration{time.Minute, 15 * time.Minute, 23 * time.Hour}
	historyAges = []time.Duration{10 * time.Minute, 3 * 24 * time.Hour, 30 * 24 * time.Hour}
)

// importTraffic loads bodies whose ids the cluster may have with other amounts. The import must report nothing but those.
func importTraffic(t *testing.T, node *devcluster.Node, bodies []body) {
	t.Helper()
	result := devtest.Run(t, "import", "--json", "--addr", node.Addr, "--rejects", filepath.Join(t.TempDir(), "rejects.csv"), writeLines(t, bodies))
	var report struct{ Loaded, Incomplete, Outranked int }
	if json.Unmarshal([]byte(result.Stdout), &report) != nil || report.Loaded != len(bodies) || report.Incomplete > 0 || result.Code != min(report.Outranked, 1) {
		t.Fatalf("the import exited with %d: %s%.500s", result.Code, result.Stderr, result.Stdout)
	}
}

// record sends each body over HTTP until it is stored.
func record(t *testing.T, node *devcluster.Node, bodies []body) {
	t.Helper()
	const senders = 8
	var wg sync.WaitGroup
	ctx := devtest.Context(t)
	for sender := range senders {
		wg.Go(func() {
			for i := sender; i < len(bodies); i += senders {
				for err := post(node, "/v1/events", bodies[i], new(any)); err != nil; err = post(node, "/v1/events",
					bodies[i], new(any)) {
					if ctx.Err() != nil {
						t.Error(err)
						return
					}
				}
			}
		})
	}
	wg.Wait()
}

func post(node *devcluster.Node, path string, request, reply any) error {
	text, err := json.Marshal(request)
	if err != nil {
		return err
	}
	response, err := http.Post("http://"+node.Addr+path, "application/json", bytes.NewReader(text))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", path, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

func writeLines(t *testing.T, bodies []body) string {
	t.Helper()
	var text bytes.Buffer
	for _, b := range bodies {
		if err := json.NewEncoder(&text).Encode(b); err != nil {
			t.Fatal(err)
		}
	}
	return writeFile(t, filepath.Join(t.TempDir(), "history.jsonl"), text.Bytes())
}

func writeFile(t testing.TB, path string, content []byte) string {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// velocity runs a command that must succeed.
func velocity(t *testing.T, node *devcluster.Node, args ...string) devtest.Result {
	t.Helper()
	result := devtest.Run(t, append(args, "--addr", node.Addr)...)
	if result.Code != 0 {
		t.Fatalf("velocity %q exited with %d: %s%.500s", args, result.Code, result.Stderr, result.Stdout)
	}
	return result
}
