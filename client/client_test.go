package client_test

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/needs"
)

var auth = client.Event{ID: "a", Type: "auth", Fields: []client.Field{
	client.Text("card", "tok_123"), client.Text("device", "d-9"), client.Text("ip", "192.0.2.7"),
	client.Text("email", "a@example.com"), client.Text("merchant", "m-1"), client.Int("amount", 1299),
}}

func TestAPassedDeadlineStillGivesTheReply(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		call.Outcome = client.Unknown
		context.AfterFunc(ctx, call.Done)
	}}
	if reply, err := cluster.Client().Record(ctx, auth); !errors.Is(err, client.ErrUnknown) || len(reply.Features) != 12 {
		t.Errorf("got %+v, %v", reply, err)
	}
}

// An overdue context is one whose timer has yet to run.
type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func TestACallThatStartsAfterItsDeadlineIsNotSent(t *testing.T) {
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		t.Error("it was sent")
		call.Done()
	}}
	if _, err := cluster.Client().Record(overdue{t.Context()}, auth); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestCancelingEndsTheWait(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cluster := &apitest.Cluster{Answer: func(*coordinator.Call) { cancel() }}
	if _, err := cluster.Client().Record(ctx, auth); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestTheObserverSeesACallWhoseCallerHasLeft(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var inFlight *coordinator.Call
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		inFlight = call
		cancel()
	}}
	cluster.Client()
	seen := make(chan client.Outcome)
	c := client.Over(cluster, func(reply *client.Reply, _ time.Duration) { seen <- reply.Outcome })
	if _, err := c.Record(ctx, auth); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	go inFlight.Done()
	if outcome := <-seen; outcome != client.Stored {
		t.Errorf("the observer saw %q", outcome)
	}
}

func TestALaterCallLeavesAnEarlierReplyAlone(t *testing.T) {
	var calls int64
	c := (&apitest.Cluster{Answer: func(call *coordinator.Call) {
		calls++
		call.Values.SetOK(0, calls)
		call.Done()
	}}).Client()
	first, firstErr := c.Record(t.Context(), auth)
	second, secondErr := c.Record(t.Context(), auth)
	if err := errors.Join(firstErr, secondErr); err != nil || first.Features[0].Value != 1 || second.Features[0].Value != 2 {
		t.Errorf("got %+v, then %+v, %v", first, second, err)
	}
}

func TestAReadOnlyTokenSendsNoEvent(t *testing.T) {
	c := (&apitest.Cluster{ReadOnly: true}).Client()
	_, write := c.Record(t.Context(), auth)
	if _, read := c.Counts(t.Context(), client.Query{}); !errors.Is(write, client.ErrReadOnly) || read != nil {
		t.Errorf("got %v and %v", write, read)
	}
}

func TestDefinitionsChangeDuringACall(t *testing.T) {
	next, err := featurefile.Parse("next",
		[]byte("fields: {bin: key}\nfeatures: [{name: bins, events: auth, by: bin, window: 1m}]"))
	if err != nil {
		t.Fatal(err)
	}
	cluster := new(apitest.Cluster)
	cluster.Answer = func(call *coordinator.Call) {
		cluster.Define(next)
		call.Done()
	}
	c := cluster.Client()
	before, err := c.Record(t.Context(), auth)
	if err != nil {
		t.Fatal(err)
	}
	after, err := c.Record(t.Context(), client.Event{ID: "b", Type: "auth", Fields: []client.Field{client.Int("bin", 411111)}})
	if _, found := after.Feature("bins"); err != nil || !found || before.Features[0].Name != "card_auths_1m" {
		t.Errorf("got %+v, then %+v, %v", before, after, err)
	}
}

func TestImportsStayLight(t *testing.T) {
	needs.FullRun(t)
	listing, err := exec.Command("go", "list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}").Output()
	if err != nil {
		t.Fatal(err)
	}
	allowed := []string{"example.com/velocity", "github.com/dchest/siphash", "golang.org/x/sys", "golang.org/x/text"}
	for module := range strings.FieldsSeq(string(listing)) {
		if !slices.Contains(allowed, module) {
			t.Errorf("every user of the client would link %s", module)
		}
	}
}

func BenchmarkStartRecord(b *testing.B) {
	c, call := new(apitest.Cluster).Client(), &client.Call{Done: func(*client.Call) {}}
	for b.Loop() {
		if err := c.StartRecord(call, &auth); err != nil {
			b.Fatal(err)
		}
	}
}

func TestARecheckThatGetsNoAnswerGivesTheOutagesAge(t *testing.T) {
	c := (&apitest.Cluster{Answer: func(call *coordinator.Call) {
		call.Begin(stillHost{})
		call.FlagAll(client.NoMajority, 11*time.Second)
		call.Done()
	}}).Client()
	reply, _ := c.Counts(t.Context(), client.Query{Fields: []client.Field{client.Int("card", 1), client.Int("undeclared", 1)}})
	if f := reply.Features[0]; f.Reason != client.NoMajority || f.Age != 11*time.Second {
		t.Errorf("the first feature is %+v", f)
	}
}
