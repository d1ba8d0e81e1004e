package httpapi_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestABatchWithManyFeaturesKeepsToItsCallersMemory(t *testing.T) {
	const size, eventBytes = 32 << 20, 84 << 10
	for _, c := range []struct{ events, mistaken int }{{90, -1}, {150, -1}, {150, 0}, {1000, -1}, {1000, 999}} {
		memory := quota.New(size, false).For("")
		var inFlight atomic.Int64
		cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
			if inFlight.Add(1)*eventBytes > size/4 {
				t.Errorf("%v: the events in flight take more than a request may", c)
			}
			time.AfterFunc(5*time.Millisecond, func() {
				inFlight.Add(-1)
				call.Done()
			})
		}}
		payer := &account.Account{Client: cluster.Client(), Memory: &memory, EventBytes: func() int64 { return eventBytes }}
		events := make([]string, c.events)
		for i := range events {
			events[i] = fmt.Sprintf(`{"id": "%d", "type": "auth", "fields": {"card": "c"}}`, i)
		}
		want := http.StatusOK
		if c.mistaken >= 0 {
			events[c.mistaken], want = "{}", http.StatusMultiStatus
		}
		w := httptest.NewRecorder()
		r, held := httpapi.AwaitMemory(payer, httptest.NewRequest(http.MethodPost, httpapi.BatchPath,
			strings.NewReader(`{"events": [`+strings.Join(events, ",")+"]}")))
		httpapi.New(func(*http.Request) *account.Account { return payer }, nil).ServeHTTP(w, r)
		held.End()

		var reply struct{ Results []struct{ ID string } }
		must.Succeed(t, json.Unmarshal(w.Body.Bytes(), &reply))
		if w.Code != want || len(reply.Results) != c.events || w.Header().Get("Content-Length") != strconv.Itoa(w.Body.Len()) {
			t.Fatalf("%v: got %d with %d results, and the headers %v", c, w.Code, len(reply.Results), w.Header())
		}
		for i, result := range reply.Results {
			if i != c.mistaken && result.ID != strconv.Itoa(i) {
				t.Fatalf("%v: result %d has the id %q", c, i, result.ID)
			}
		}
		if !memory.Take(size) {
			t.Errorf("%v: the batch didn't return what it took", c)
		}
	}
}

// sendToAHungShard sends a batch in parts that states no timeout. Its events fail just before their deadlines.
func sendToAHungShard(t *testing.T) (leastTimeout, took time.Duration) {
	synctest.Test(t, func(*testing.T) {
		memory := quota.New(32<<20, false).For("")
		var mu sync.Mutex
		leastTimeout = time.Hour
		cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
			mu.Lock()
			defer mu.Unlock()
			leastTimeout, call.Outcome = min(leastTimeout, call.Timeout), answer.Unknown
			time.AfterFunc(call.Timeout*99/100, call.Done)
		}}
		payer := &account.Account{Client: cluster.Client(), Memory: &memory, EventBytes: func() int64 { return 84 << 10 }}
		const event = `{"id": "a", "type": "auth", "fields": {"card": "c"}}`
		began := time.Now()
		r, held := httpapi.AwaitMemory(payer, httptest.NewRequest(http.MethodPost, httpapi.BatchPath,
			strings.NewReader(`{"events": [`+strings.Repeat(event+",", 999)+event+"]}")))
		httpapi.New(func(*http.Request) *account.Account { return payer }, nil).ServeHTTP(httptest.NewRecorder(), r)
		held.End()
		took = time.Since(began)
	})
	return leastTimeout, took
}

func TestAHungShardLeavesTimeForEachPartOfABatchWithoutATimeout(t *testing.T) {
	if least, _ := sendToAHungShard(t); least < client.DefaultTimeout/50 {
		t.Errorf("a part had only %v", least)
	}
}

func TestKnownBugABatchWhosePartsFailOutlastsTheDefaultTimeout(t *testing.T) {
	_, took := sendToAHungShard(t)
	var late error
	if took > client.DefaultTimeout {
		late = fmt.Errorf("the reply took %v", took)
	}
	knownbug.Shows(t, "a batch in parts outlasts the default timeout", late, "the reply took")
}
