package compat

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// eachMix runs a test on a cluster of the last release whose first node runs one release, and whose others run the other.
// An operator uses the first node's release.
func eachMix(t *testing.T, test func(t *testing.T, s shop, binary string)) {
	last, own := devtest.LastRelease.Binary(t), devtest.Binary(t)
	for name, binaries := range map[string][2]string{"one node is upgraded": {own, last}, "one node is not": {last, own}} {
		t.Run(name, func(t *testing.T) {
			s := openShop(t, devcluster.Options{Binary: last, Shards: 2}, false)
			s.payAndErase(last)
			s.underLoad(func() {
				s.roll(binaries[0], s.Nodes[0])
				s.roll(binaries[1], s.Nodes[1:]...)
			})
			test(t, s, binaries[0])
			s.underLoad(func() {})
			s.checkCounts()
		})
	}
}

func loseDisk(t *testing.T, n *devcluster.Node) {
	t.Helper()
	n.Kill()
	must.Succeed(t, n.ForgetWitness())
	must.Succeed(t, os.RemoveAll(n.DataDir))
}

func TestAnEmptiedNodeCatchesUpBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	eachMix(t, func(t *testing.T, s shop, _ string) {
		s.underLoad(func() {
			loseDisk(t, s.Nodes[0])
			devtest.Restart(t, s.Nodes[0])
		})
	})
}

// This release folds agreeing copies into other bytes than the last did. The audit compares the replicas' digests too.
func TestCopiesThatAgreeCountAlikeBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	eachMix(t, func(t *testing.T, s shop, binary string) {
		const payments = 60
		date := time.Now().Format(time.RFC3339)
		send := func(from, to int, fields string) {
			for i := from; i < to; i++ {
				body := fmt.Sprintf(`{"id": "o-%d", "type": "auth", "time": %q, "fields": {"card": "other-%d"%s}}`, i, date, i%2, fields)
				s.await(body, func() bool { return s.ask(s.Nodes[i%len(s.Nodes)], "/v1/events", body, nil) })
			}
		}
		const later = `, "amount": 3, "ip": "192.0.2.1"`
		send(0, payments, "")
		send(0, payments/3, later)
		s.command(binary, "recompute")
		send(payments/3, 2*payments/3, later)
		s.command(binary, "recompute")
		a, b := s.Nodes[0], s.Nodes[1]
		a.Argv[0], b.Argv[0] = b.Argv[0], a.Argv[0] // each goes on with the other release's files
		devtest.Restart(t, a)
		devtest.Restart(t, b)
		send(0, payments, later)
		loseDisk(t, b) // it is now the only one of its release, so it copies the other's files
		devtest.Restart(t, b)
		send(0, payments, later)
		want := map[string]int64{"auths_1h": payments / 2, "spend": 3 * payments / 2, "ips": 1}
		for _, n := range s.Nodes {
			s.await("the counts", func() bool { return s.ask(n, "/v1/counts", `{"fields": {"card": "other-0"}}`, want) })
		}
	})
}

// The first node has every event, so no count may change.
func TestARiskThatIsAcceptedBesideTheLastReleaseIsFlaggedUntilItsLossIs(t *testing.T) {
	t.Parallel()
	eachMix(t, func(t *testing.T, s shop, binary string) {
		s.command(binary, "recompute") // which waits until every replica has logged all payments
		for _, n := range s.Nodes[1:] {
			loseDisk(t, n)
		}
		for _, n := range s.Nodes[1:] {
			must.Succeed(t, n.Start())
		}
		for _, n := range s.Nodes {
			s.await(n.Name+" to be ready", func() bool {
				_, _ = s.try(binary, "accept-risk", "all", "--yes") // it fails while no shard waits
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				return n.WaitReady(ctx) == nil
			})
		}
		for _, n := range s.Nodes {
			if s.ask(n, "/v1/counts", `{"fields": {"card": "card-0"}}`, valuesAfter(s.paid[0].Load())) {
				t.Errorf("%s flags nothing", n.Name)
			}
		}
		if !must.Get(s.Admin.Map(t.Context())).HasOpenLoss() {
			t.Error("the map has no loss")
		}
		s.await("the gap to be closed", func() bool {
			_, err := s.try(binary, "accept-loss", "--yes") // it fails during the backfill that follows a resume
			return err == nil
		})
	})
}
