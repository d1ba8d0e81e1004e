package httpapi_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
)

func batchOf(events int, query string) *http.Request {
	body := `{"events": [` + strings.Repeat(auth+",", events-1) + auth + "]}"
	return httptest.NewRequest(http.MethodPost, httpapi.BatchPath+query, strings.NewReader(body))
}

func TestASmallBatchStartsOnlyWithMemoryForItsEvents(t *testing.T) {
	const size = 4 << 20
	memory := quota.New(size, false).For("")
	var started atomic.Int32
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		started.Add(1)
		call.Done()
	}}
	payer := &account.Account{Client: cluster.Client(), Memory: &memory, EventBytes: func() int64 { return 4 << 10 }}
	post := func(events int, query string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		httpapi.New(func(*http.Request) *account.Account { return payer }, nil).ServeHTTP(w, batchOf(events, query))
		return w
	}
	for range 4 {
		memory.Take(size / 4)
	}
	if w := post(100, "?timeout_ms=10"); w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), `"overloaded"`) || started.Load() > 0 {
		t.Fatalf("without memory, %d events were started, and the batch got %d", started.Load(), w.Code)
	}
	patient := make(chan int)
	go func() { patient <- post(100, "?timeout_ms=60000").Code }()
	if w := post(10, ""); w.Code != http.StatusOK {
		t.Errorf("a batch that its connection covers got %d", w.Code)
	}
	memory.Return(size / 4)
	if code := <-patient; code != http.StatusOK || post(100, "").Code != http.StatusOK {
		t.Errorf("with memory again, a batch got %d", code)
	}
	if !memory.Take(size/4) || memory.Take(1) {
		t.Error("the batches didn't return what they took")
	}
}
