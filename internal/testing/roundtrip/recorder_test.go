package roundtrip

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sort"
	"sync"
	"testing"
	"time"
)

// A flood uses recordedCards. Among mostCards, each of two shards has some.
const recordedCards, mostCards = 4, 40

// A recorder sends events to any number of clusters, and holds every answer to all that any of them has acknowledged.
type recorder struct {
	t       testing.TB
	feature string // a long count of a card's auths

	mu      sync.Mutex
	sent    int
	mayHave [mostCards]int         // the events that weren't refused
	acked   [mostCards][]time.Time // in order
	checked map[string]int         // by status
	oldest  time.Duration          // of the standbys' ages, since it was last taken
}

// A reading is what a cluster said of the feature.
type reading struct {
	Status, Reason string
	Value          int
	AgeMS          int64 `json:"age_ms"`
	outcome        string
}

func (r reading) String() string { return fmt.Sprint(r.outcome, " ", r.Status, " ", r.Reason) }

var recorderClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

// call records an event or reads a card. It returns a zero reading if the node didn't answer.
func (r *recorder) call(addr string, card int, writes bool) (got reading) {
	path, request := "/v1/counts", map[string]any{"fields": map[string]string{"card": fmt.Sprint("recorded", card)}}
	r.mu.Lock()
	if writes {
		r.sent++
		r.mayHave[card]++
		path, request["id"], request["type"] = "/v1/events", fmt.Sprint("recorded", r.sent), "auth"
	}
	r.mu.Unlock()
	body, _ := json.Marshal(request)
	began := time.Now()
	response, err := recorderClient.Post("http://"+addr+path, "application/json", bytes.NewReader(body))
	if err != nil {
		return got
	}
	defer response.Body.Close()
	var reply struct {
		Outcome  string
		Features map[string]reading
	}
	if json.NewDecoder(response.Body).Decode(&reply) == nil {
		got = reply.Features[r.feature]
		got.outcome = reply.Outcome
		r.check(card, got, began)
	}
	return got
}

func (r *recorder) check(card int, got reading, began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	age := time.Duration(got.AgeMS) * time.Millisecond
	least := sort.Search(len(r.acked[card]), func(i int) bool { return r.acked[card][i].After(began.Add(-age)) })
	if got.outcome != "" {
		least++
	}
	if (got.Status == "ok" || got.Status == "stale") && (got.Value < least || got.Value > r.mayHave[card]) {
		r.t.Errorf("card %d read %+v with %d, and has %d to %d", card, got, got.Value, least, r.mayHave[card])
	}
	r.checked[got.Status]++
	if got.Reason == "standby" {
		r.oldest = max(r.oldest, age)
	}
	switch got.outcome {
	case "stored":
		r.acked[card] = append(r.acked[card], time.Now())
	case "refused":
		r.mayHave[card]--
	}
}

// flood calls some nodes until it is stopped, or the test ends.
func (r *recorder) flood(addrs []string) (stop func()) {
	stopped := make(chan struct{})
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for {
				select {
				case <-stopped:
					return
				case <-time.After(2 * time.Millisecond):
					r.call(addrs[rand.IntN(len(addrs))], rand.IntN(recordedCards), rand.IntN(3) > 0)
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		close(stopped)
		callers.Wait()
	})
	r.t.Cleanup(stop)
	return stop
}

func (r *recorder) logStep(what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.t.Logf("%s %s: checked %v, and the oldest standby's value was %v", time.Now().Format("04:05.0"), what, r.checked, r.oldest)
	r.oldest = 0
}
