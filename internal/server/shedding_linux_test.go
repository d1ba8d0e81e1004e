package server

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestACallThatLayInASocketPastItsTimeoutIsNotStoredAndTheLogSaysSo(t *testing.T) {
	t.Parallel()
	c, ctx := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true}), devtest.Context(t)
	web, rpc := adminOf(c, 0).after(t, adminOf(c, 0)), grpcAsAProxy(t, c)
	// Each way in records an event, and reports whether it was stored for the first time.
	ways := map[string]func(id string, timeout time.Duration) bool{
		"http": func(id string, timeout time.Duration) bool {
			status, reply := web.call(t, fmt.Sprint("/v1/events?timeout_ms=", timeout.Milliseconds()), strings.Replace(anEvent, "e1", id, 1))
			return status == http.StatusOK && !regexp.MustCompile(`"duplicate": ?true`).MatchString(reply)
		},
		"grpc": func(id string, timeout time.Duration) bool {
			request := recordOf(0)
			request.Id, request.TimeoutMs = id, uint32(timeout.Milliseconds())
			reply, _ := rpc.Record(withToken(ctx, c.Token), request)
			return reply.GetOutcome() == pb.Outcome_OUTCOME_STORED && !reply.GetDuplicate()
		},
	}
	recordAll := func(suffix string) {
		for name, record := range ways {
			if !record(name+suffix, time.Minute) {
				t.Errorf("the event %s%s wasn't stored as a new one", name, suffix)
			}
		}
	}
	recordAll("-first")
	c.Nodes[0].Pause()
	var calls sync.WaitGroup
	for name, record := range ways {
		calls.Go(func() { record(name+"-late", 100*time.Millisecond) })
	}
	time.Sleep(time.Second)
	c.Nodes[0].Resume()
	calls.Wait()
	recordAll("-late")
	devtest.Eventually(t, func() error {
		if log := must.Get(os.ReadFile(c.Nodes[0].LogFile)); !regexp.MustCompile(`msg=shedding .*waited too long(?s:.*)no longer shedding`).Match(log) {
			return errors.New("the log doesn't say that the node shed calls, and stopped")
		}
		return nil
	})
}
