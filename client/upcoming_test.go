package client_test

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func TestANameThatTheShardsAreStillTakingInIsNoMistake(t *testing.T) {
	cluster, probes := new(apitest.Cluster), 0
	c := cluster.Client()
	wanted := must.Get(featurefile.Parse("next", []byte("fields: {bin: key}\nfeatures: [{name: bins, events: auth, by: bin, window: 1m}]")))
	upcoming := must.Get(cluster.Map().Features.Evolve(wanted))
	cluster.Map().Upcoming = upcoming
	record := func(field string, timeout time.Duration) error {
		ended := make(chan error, 1)
		call := &client.Call{Timeout: timeout, Done: func(call *client.Call) { ended <- errors.Join(call.Reply.Mistake, call.Reply.Err()) }}
		must.Succeed(t, c.StartRecord(call, &client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Int(field, 1)}}))
		return <-ended
	}
	if _, mistake := errors.AsType[*client.Error](record("typo", time.Minute)); !mistake {
		t.Error("an undeclared field was no mistake")
	}
	if err := record("bin", 100*time.Millisecond); !errors.Is(err, client.ErrRefused) {
		t.Errorf("while the change lasts, the event got %v", err)
	}
	cluster.Answer = func(call *coordinator.Call) {
		if probes++; probes == 3 {
			cluster.Define(upcoming)
			cluster.Map().Version++
		}
		call.Done()
	}
	must.Succeed(t, record("bin", time.Minute))
}
