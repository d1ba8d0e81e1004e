package compat

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

const shopFeatures = `
fields: { card: key, email: email, ip: ip, amount: integer }
features:
  - { name: auths_1h, events: [auth], by: [card], window: 1h }
  - { name: auths_30d, events: [auth], by: [card], window: 30d }
  - { name: spend, events: [auth], by: [card], window: 24h, sum: amount }
  - { name: ips, events: [auth], by: [card], window: 7d, distinct: ip }
  - { name: email_auths, events: [auth], by: [email], window: 24h }
  - { name: email_cards, events: [auth], by: [email], window: 24h, distinct: card }
`

// Each card pays for itself, one payment after another, so that every value in its replies is known. All share an email.
// The last one pays only once, and is erased.
const cards, erasedCard = 8, 8

// A shop is a cluster of real processes, and what its cards have paid.
type shop struct {
	*devcluster.Cluster
	t    *testing.T
	paid *[cards + 1]atomic.Int64
	// entrances are the nodes and any proxies, of which a payer uses each in turn.
	entrances []*devcluster.Node
	// emailStatus is that of its features by email, which are stale for a window after the first two releases.
	emailStatus string
	featureFile string
	// alsoCounting names any features beyond shopFeatures that count a card's payments. Their keys may have the email too.
	alsoCounting []string
}

func openShop(t *testing.T, options devcluster.Options, foundsItself bool) shop {
	if options.Dir = t.TempDir(); options.Features == "" {
		options.Features = writeFile(t, filepath.Join(t.TempDir(), "features.yaml"), []byte(shopFeatures))
	}
	options.CloseAfter, options.RecomputeEvery = time.Second, 2*time.Second
	writeFile(t, filepath.Join(options.Dir, "credentials", security.SecretFile), []byte(secret))
	if foundsItself {
		skipInit(t, options)
	}
	c := devtest.Start(t, options)
	return shop{Cluster: c, t: t, paid: new([cards + 1]atomic.Int64), entrances: slices.Clone(c.Nodes), emailStatus: "ok", featureFile: options.Features}
}

// skipInit makes a cluster's folder, whose start then runs no "init".
func skipInit(t *testing.T, options devcluster.Options) {
	must.Get(devcluster.New(options)).Stop()
	must.Succeed(t, os.Remove(filepath.Join(options.Dir, "unfounded")))
}

// addProxy must come before the load. A proxy is a Go client of its release.
func (s *shop) addProxy(name, binary string) {
	proxy := devtest.StartProxyOf(s.t, binary, s.Cluster, "")
	s.entrances = append(s.entrances, &devcluster.Node{Name: name, Addr: proxy.Addr})
}

// payAndErase has the erased card pay, and erases it with some release's command.
func (s shop) payAndErase(binary string) {
	s.await("a payment", func() bool { return s.pay(s.Nodes[0], erasedCard) })
	s.underLoad(func() { s.command(binary, "erase", fmt.Sprint("card=card-", erasedCard), "--yes", "--wait") })
	s.paid[erasedCard].Store(0)
}

func (s shop) awaitVersion(active version.Cluster) {
	s.t.Helper()
	s.await(fmt.Sprint("cluster version ", active), func() bool {
		m, err := s.Admin.Map(s.t.Context())
		return err == nil && m.Active == active
	})
}

func (s shop) try(binary string, args ...string) (output []byte, _ error) {
	command := exec.CommandContext(devtest.Context(s.t), binary, append(args, "--addr", s.Nodes[0].Addr)...)
	command.Env = append(command.Environ(), "XDG_CACHE_HOME="+s.t.TempDir())
	return command.CombinedOutput()
}

func (s shop) command(binary string, args ...string) {
	s.t.Helper()
	if output, err := s.try(binary, args...); err != nil {
		s.t.Fatalf("%v: %v\n%s", args, err, output)
	}
}

// ask fails the test on a wrong ok value. It reports whether the request succeeded, with every value ok,
// or with the status that is due for an email.
func (s shop) ask(n *devcluster.Node, path, body string, want map[string]int64) bool {
	response, err := (&http.Client{Timeout: devtest.Patience}).Post("http://"+n.Addr+path, "application/json", strings.NewReader(body))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var reply struct {
		Features map[string]struct {
			Status string
			Value  int64
		}
	}
	_ = json.NewDecoder(response.Body).Decode(&reply) // one that is cut short has no values
	got := map[string]int64{}
	for name, f := range reply.Features {
		value, judged := want[name]
		if judged && f.Status == "ok" && f.Value != value {
			s.t.Errorf("%s answers %s with %s = %d, want %d", n.Name, body, name, f.Value, value)
		}
		due := "ok"
		if strings.HasPrefix(name, "email_") {
			due = s.emailStatus
		}
		if judged && f.Status == due {
			got[name] = f.Value
		}
	}
	return response.StatusCode == http.StatusOK && maps.Equal(got, want)
}

func valuesAfter(payments int64) map[string]int64 {
	return map[string]int64{"auths_1h": payments, "auths_30d": payments, "spend": payments * (payments + 1) / 2, "ips": min(payments, 250)}
}

// dueAfter is valuesAfter with the features that are alsoCounting.
func (s shop) dueAfter(payments int64) map[string]int64 {
	values := valuesAfter(payments)
	for _, name := range s.alsoCounting {
		values[name] = payments
	}
	return values
}

// pay sends a card's next payment, which is the same one until it has succeeded.
func (s shop) pay(n *devcluster.Node, card int) bool {
	next := s.paid[card].Load() + 1
	return s.ask(n, "/v1/events", shopPayment(card, next), s.dueAfter(next)) && s.paid[card].CompareAndSwap(next-1, next)
}

func shopPayment(card int, number int64) string {
	return fmt.Sprintf(`{"id": "%d-%d", "type": "auth", "fields": {"card": "card-%[1]d", "amount": %[2]d, "ip": "192.0.2.%d", "email": "Ada@Example.com"}}`,
		card, number, number%250)
}

func (s shop) await(what string, done func() bool) {
	s.t.Helper()
	devtest.Eventually(s.t, func() error {
		if s.t.Failed() {
			s.t.FailNow()
		} else if !done() {
			return fmt.Errorf("gave up waiting for %s", what)
		}
		return nil
	})
}

// underLoad has the cards pay through every entrance in turn while steps run. It leaves no payment unacknowledged.
func (s shop) underLoad(steps func()) {
	var payers sync.WaitGroup
	var ended atomic.Bool
	ctx, abandon := context.WithCancel(s.t.Context())
	defer payers.Wait()
	defer abandon()
	for card := range cards {
		payers.Go(func() {
			for turn := card; ctx.Err() == nil && !s.t.Failed(); turn++ {
				if s.pay(s.entrances[turn%len(s.entrances)], card) && ended.Load() {
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	s.awaitPayments()
	steps()
	s.awaitPayments()
	ended.Store(true)
	defer time.AfterFunc(devtest.Patience, abandon).Stop()
	payers.Wait()
}

func (s shop) awaitPayments() {
	s.t.Helper()
	goal := s.paid[0].Load() + 40
	s.await("more payments", func() bool { return s.paid[0].Load() >= goal })
}

// killAndStart has some nodes go on with a binary.
func (s shop) killAndStart(binary string, nodes ...*devcluster.Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Argv[0] = binary
	}
	devtest.Restart(s.t, nodes...)
	s.awaitPayments()
}

// roll has some nodes go on with a binary, one at a time.
func (s shop) roll(binary string, nodes ...*devcluster.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.killAndStart(binary, n)
	}
}

// reboot restarts all nodes as a power cut would, so that each shard resumes.
func (s shop) reboot() {
	s.t.Helper()
	for _, n := range s.Nodes {
		n.Kill()
	}
	for _, n := range s.Nodes {
		must.Succeed(s.t, n.ForgetWitness())
	}
	devtest.Restart(s.t, s.Nodes...)
	s.awaitPayments()
}

// checkCounts also replays each card's first payment, which must change nothing.
func (s shop) checkCounts() {
	s.t.Helper()
	for _, n := range s.entrances {
		expect := func(path, body string, want map[string]int64) {
			s.await(body, func() bool { return s.ask(n, path, body, want) })
		}
		all := int64(1)
		for card := range s.paid {
			paid := s.paid[card].Load()
			expect("/v1/counts", fmt.Sprintf(`{"fields": {"card": "card-%d", "email": "ada@example.com"}}`, card), s.dueAfter(paid))
			expect("/v1/events", shopPayment(card, 1), nil)
			all += paid
		}
		expect("/v1/counts", `{"fields": {"email": "ada@example.com"}}`, map[string]int64{"email_auths": all, "email_cards": cards})
	}
	s.command(devtest.Binary(s.t), "audit")
}

// checkRestored loads a new cluster of this release.
func (s shop) checkRestored(args ...string) {
	s.t.Run(args[0]+" "+filepath.Base(args[1]), func(t *testing.T) {
		restored := openShop(t, devcluster.Options{Nodes: 1, Features: s.featureFile}, false)
		restored.paid, restored.emailStatus, restored.alsoCounting = s.paid, s.emailStatus, s.alsoCounting
		restored.command(devtest.Binary(t), args...)
		restored.command(devtest.Binary(t), "accept-loss", "--yes") // of what the source may have taken since
		restored.checkCounts()
	})
}
