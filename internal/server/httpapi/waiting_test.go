package httpapi_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
)

func TestAnEventWaitsForMemoryOnlyWithinItsTimeout(t *testing.T) {
	const size, timeout = 4 << 20, 20 * time.Millisecond
	large := auth + strings.Repeat(" ", 20<<10)
	for _, c := range []struct {
		name     string
		body     io.Reader
		freedIn  time.Duration
		isServed bool
	}{
		{"chunked", io.MultiReader(strings.NewReader(auth)), time.Second, true},
		{"large", strings.NewReader(large), time.Second, false},
		{"large and chunked, with a short wait", io.MultiReader(strings.NewReader(large)), 8 * time.Millisecond, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, began, left := quota.New(size, false).For(""), time.Now(), time.Duration(0)
			for range 4 {
				memory.Take(size / 4)
			}
			defer time.AfterFunc(c.freedIn, func() { memory.Return(size / 4) }).Stop()
			cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
				left = call.Timeout
				call.Done()
			}}
			payer := &account.Account{Client: cluster.Client(), Memory: &memory}
			if r, _ := httpapi.AwaitMemory(payer, httptest.NewRequest(http.MethodPost, httpapi.EventsPath+"?timeout_ms=20", c.body)); r != nil {
				httpapi.New(func(*http.Request) *account.Account { return payer }, nil).ServeHTTP(httptest.NewRecorder(), r)
			}
			if waited := time.Since(began); waited+left > timeout || left > 0 != c.isServed {
				t.Errorf("%s: it waited for %v, and the cluster got %v more", c.name, waited, left)
			}
		})
	}
}
