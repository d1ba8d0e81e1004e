package pool_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

var (
	anEvent = client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Text("card", "c")}}
	aQuery  = client.Query{Fields: anEvent.Fields}
)

func TestACallThatRestartsItselfEndsAtClose(t *testing.T) {
	t.Parallel()
	caller := dial(t, devtest.Start(t, devcluster.Options{Nodes: 1}).Addrs())
	var depth atomic.Int32
	ended := make(chan error, 1)
	call := &client.Call{Done: func(call *client.Call) {
		defer depth.Add(-1)
		if depth.Add(1) > 1000 {
			ended <- errors.New("the calls nest without end")
		} else if err := caller.StartRecord(call, &anEvent); err != nil {
			ended <- err
		}
	}}
	must.Succeed(t, caller.StartRecord(call, &anEvent))
	caller.Close()
	if err, read := <-ended, caller.StartCounts(new(client.Call), &aQuery); !errors.Is(err, client.ErrClosed) || !errors.Is(read, client.ErrClosed) {
		t.Errorf("got %v and %v", err, read)
	}
}

func TestAClientFollowsItsTokensRole(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	token := must.Get(security.ReadToken(c.CredentialsFile("client" + security.TokenSuffix)))
	caller := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: c.Addrs(), TLS: c.TLS, Token: token}))
	defer caller.Close()
	file := c.CredentialsFile(security.TokensFile)
	tokens := must.Get(os.ReadFile(file))
	for _, step := range []struct {
		role string
		want error
	}{{"client-read", client.ErrReadOnly}, {"client", nil}} {
		must.Succeed(t, security.WritePrivate(file, bytes.Replace(tokens, []byte("\nclient client "), []byte("\nclient "+step.role+" "), 1)))
		devtest.Eventually(t, func() error {
			_, err := caller.Record(t.Context(), anEvent)
			reply, _ := caller.Counts(t.Context(), aQuery)
			if f, _ := reply.Feature("card_auths_1h"); !errors.Is(err, step.want) || f.Status != client.OK {
				return fmt.Errorf("as %s, an event gave %w and a read %+v", step.role, err, f)
			}
			return nil
		})
	}
}

func TestTogetherHoldsUpNoOtherCall(t *testing.T) {
	t.Parallel()
	caller := dial(t, devtest.Start(t, devcluster.Options{Nodes: 1}).Addrs())
	expectReply := func(when string) {
		done := make(chan struct{})
		must.Succeed(t, caller.StartCounts(&client.Call{Done: func(*client.Call) { close(done) }}, &aQuery))
		select {
		case <-done:
		case <-devtest.Context(t).Done():
			t.Fatalf("a call hangs %s", when)
		}
	}
	caller.Together(func() { expectReply("while a Together lasts") })
	func() {
		defer func() { _ = recover() }()
		caller.Together(func() { panic("in the caller's code") })
	}()
	expectReply("after a Together has panicked")
}

func TestAClientWithoutTheSecretOutlastsAPauseAndAKillOfEachNode(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	token := must.Get(security.ReadToken(c.CredentialsFile("record" + security.TokenSuffix)))
	caller := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: c.Addrs(), TLS: c.TLS, Token: token}))
	defer caller.Close()
	sent := int64(0)
	expectCounts := func() {
		for range 20 {
			sent++
			e := anEvent
			e.ID = fmt.Sprint(sent)
			reply, err := caller.Record(devtest.Context(t), e)
			if f, _ := reply.Feature("card_auths_1h"); err != nil || f.Status != client.OK || f.Value != sent || reply.Duplicate {
				t.Fatalf("event %d got %+v, %v", sent, reply, err)
			}
		}
	}
	for _, n := range c.Nodes {
		expectCounts()
		n.Pause()
		expectCounts()
		n.Resume()
		n.Kill()
		expectCounts()
		devtest.Restart(t, n)
	}
}
