package httpapi_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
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

func TestABatchWhosePartsFailKeepsToTheDefaultTimeout(t *testing.T) {
	memory := quota.New(32<<20, false).For("")
	var wasShared atomic.Bool
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		if call.Timeout <= client.DefaultTimeout/2 {
			wasShared.Store(true)
		}
		call.Outcome = answer.Unknown
		go call.Done()
	}}
	payer := &account.Account{Client: cluster.Client(), Memory: &memory, EventBytes: func() int64 { return 84 << 10 }}
	const event = `{"id": "a", "type": "auth", "fields": {"card": "c"}}`
	r, held := httpapi.AwaitMemory(payer, httptest.NewRequest(http.MethodPost, httpapi.BatchPath,
		strings.NewReader(`{"events": [`+strings.Repeat(event+",", 999)+event+"]}")))
	httpapi.New(func(*http.Request) *account.Account { return payer }, nil).ServeHTTP(httptest.NewRecorder(), r)
	held.End()
	if !wasShared.Load() {
		t.Error("each part had the whole default")
	}
}
