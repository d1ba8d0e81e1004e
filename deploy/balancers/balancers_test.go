// Package balancers tests the sample configurations with real balancers. Only their paths and addresses are changed.
package balancers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	velocityv1 "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/ports"
	"example.com/velocity/internal/transport/security"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// A launcher writes a balancer's files into a folder, and returns its command line.
type launcher func(t *testing.T, dir string, localize func(sample string) string) []string

func launchNginx(t *testing.T, dir string, localize func(string) string) []string {
	t.Helper()
	main := "daemon off; master_process off; pid pid; error_log stderr; events {}\nhttp {\naccess_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		main += kind + "_temp_path " + kind + ";\n"
	}
	path := filepath.Join(dir, "nginx.conf")
	must.Succeed(t, os.WriteFile(path, []byte(main+localize("nginx.conf")+"}\n"), 0o600))
	return []string{needs.Program(t, "nginx"), "-e", "stderr", "-p", dir, "-c", path}
}

func launchHAProxy(t *testing.T, dir string, localize func(string) string) []string {
	t.Helper()
	path := filepath.Join(dir, "haproxy.cfg")
	must.Succeed(t, os.WriteFile(path, []byte(localize("haproxy.cfg")), 0o600))
	return []string{needs.Program(t, "haproxy"), "-db", "-f", path}
}

// A rig is three nodes with TLS behind a balancer, and a caller of each kind.
type rig struct {
	*devcluster.Cluster
	url string
	web *http.Client
	rpc velocityv1.VelocityServiceClient
}

func withEachBalancer(t *testing.T, test func(*testing.T, *rig)) {
	t.Helper()
	for name, launch := range map[string]launcher{"nginx": launchNginx, "haproxy": launchHAProxy} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			needs.Program(t, name)
			test(t, newRig(t, launch))
		})
	}
}

func newRig(t *testing.T, launch launcher) *rig {
	t.Helper()
	c, dir := devtest.Start(t, devcluster.Options{Nodes: 3, TLS: true}), t.TempDir()
	for _, n := range c.Nodes { // they stop as a node does by default
		n.Argv = slices.DeleteFunc(n.Argv, func(arg string) bool { return strings.HasPrefix(arg, "--drain-delay") })
		n.Stop()
		devtest.Restart(t, n)
	}
	own := c.CredentialsFile(c.Nodes[0].Name)
	bundle := filepath.Join(dir, "balancer.pem")
	must.Succeed(t, os.WriteFile(bundle, append(must.Get(os.ReadFile(own+".pem")), must.Get(os.ReadFile(own+".key"))...), 0o600))
	var reserved ports.Reservation
	t.Cleanup(reserved.Release)
	web, rpc := ports.Addr(must.Get(reserved.Take(0))), ports.Addr(must.Get(reserved.Take(0)))
	local := strings.NewReplacer(
		"10.0.0.1:7400", c.Nodes[0].Addr, "10.0.0.2:7400", c.Nodes[1].Addr, "10.0.0.3:7400", c.Nodes[2].Addr,
		" 7443 ", " "+web+" ", " :7443 ", " "+web+" ", " 7444 ", " "+rpc+" ", " :7444 ", " "+rpc+" ",
		"/etc/velocity/balancer.pem", bundle, "/etc/velocity/balancer.key", bundle,
		"/etc/velocity/ca.pem", c.CredentialsFile(security.AuthorityFile), "counts.internal.example", "localhost")
	argv := launch(t, dir, func(sample string) string { return local.Replace(string(must.Get(os.ReadFile(sample)))) })
	balancer := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	balancer.Stderr, balancer.SysProcAttr = t.Output(), machine.ChildAttributes()
	runtime.LockOSThread() // Linux kills the child when this thread ends
	must.Succeed(t, balancer.Start())
	t.Cleanup(func() { _ = balancer.Wait() }) // the test's end has killed it

	conn := must.Get(grpc.NewClient(rpc, grpc.WithTransportCredentials(credentials.NewTLS(c.TLS))))
	t.Cleanup(func() { _ = conn.Close() })
	r := &rig{c, "https://" + web, &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS.Clone()}}, velocityv1.NewVelocityServiceClient(conn)}
	devtest.Eventually(t, func() error {
		_, webErr := r.recordByHTTP(t.Context(), "first", "first")
		_, rpcErr := r.recordByGRPC(t.Context(), "first", "first")
		return errors.Join(webErr, rpcErr)
	})
	return r
}

// A recorder stores a payment, and returns its card's count. A flagged count is an error.
type recorder func(ctx context.Context, id, card string) (int64, error)

const counted = "card_auths_1h"

func (r *rig) recordByHTTP(ctx context.Context, id, card string) (int64, error) {
	body := fmt.Sprintf(`{"id":%q,"type":"auth","fields":{"card":%q,"amount":1}}`, id, card)
	request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, r.url+"/v1/events?timeout_ms=10000", strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+r.Token)
	response, err := r.web.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.Header.Get("May-Be-Repeated") == "" {
		return 0, fmt.Errorf("%s, without the header that a library needs", response.Status)
	}
	text, err := io.ReadAll(response.Body)
	var reply struct {
		Features map[string]struct {
			Status string
			Value  int64
		}
	}
	if err = errors.Join(err, json.Unmarshal(text, &reply)); err != nil || reply.Features[counted].Status != "ok" {
		return 0, errors.Join(fmt.Errorf("%s: %s", response.Status, text), err)
	}
	return reply.Features[counted].Value, nil
}

func payment(id, card string) *velocityv1.RecordRequest {
	return &velocityv1.RecordRequest{
		Id: id, Type: "auth", Fields: map[string]string{"card": card, "amount": "1"}, Features: []string{counted}, TimeoutMs: 10_000,
	}
}

func (r *rig) authorize(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+r.Token)
}

func (r *rig) recordByGRPC(ctx context.Context, id, card string) (int64, error) {
	reply, err := r.rpc.Record(r.authorize(ctx), payment(id, card))
	if err != nil {
		return 0, err
	}
	if f := reply.GetFeatures()[0]; f.GetStatus() == velocityv1.Status_STATUS_OK {
		return f.GetValue(), nil
	}
	return 0, fmt.Errorf("got %v", reply)
}

// expectNoFailureDuring has callers record one payment after another, each on a card of its own, so each knows every count.
func expectNoFailureDuring(t *testing.T, trouble func(), ways ...recorder) {
	t.Helper()
	var callers sync.WaitGroup
	var ended atomic.Bool
	defer callers.Wait()
	defer ended.Store(true)
	for i, record := range slices.Repeat(ways, 3) {
		callers.Go(func() {
			card := fmt.Sprint(t.Name(), i)
			for want := int64(1); want == 1 || !ended.Load(); want++ {
				if got, err := record(t.Context(), fmt.Sprint(card, "-", want), card); got != want {
					t.Errorf("payment %d of caller %d got %d: %v", want, i, got, err)
					return
				}
			}
		})
	}
	trouble()
}

func TestARollingRestartFailsNoCall(t *testing.T) {
	t.Parallel()
	withEachBalancer(t, func(t *testing.T, r *rig) {
		expectNoFailureDuring(t, func() {
			for _, n := range r.Nodes {
				n.Stop()
				devtest.Restart(t, n)
			}
		}, r.recordByHTTP, r.recordByGRPC)
	})
}

func TestAKilledNodeFailsNoHTTPCall(t *testing.T) {
	t.Parallel()
	withEachBalancer(t, func(t *testing.T, r *rig) {
		expectNoFailureDuring(t, func() {
			r.Nodes[1].Kill()
			devtest.Restart(t, r.Nodes[1])
		}, r.recordByHTTP)
	})
}

func TestTheLastNodeStillGivesFlaggedAnswers(t *testing.T) {
	t.Parallel()
	withEachBalancer(t, func(t *testing.T, r *rig) {
		r.Nodes[0].Kill()
		r.Nodes[1].Kill()
		devtest.Eventually(t, func() error {
			reply, err := r.rpc.Counts(r.authorize(t.Context()), &velocityv1.CountsRequest{Fields: map[string]string{"card": "first"}})
			if err == nil && reply.GetFeatures()[0].GetStatus() != velocityv1.Status_STATUS_STALE {
				return fmt.Errorf("got %v", reply)
			}
			return err
		})
	})
}

func TestAStreamCarriesMoreThanAMebibyte(t *testing.T) {
	t.Parallel()
	withEachBalancer(t, func(t *testing.T, r *rig) {
		const events, together = 10_000, 100 // of over 120 bytes each
		stream := must.Get(r.rpc.Stream(r.authorize(t.Context())))
		for first := 0; first < events; first += together {
			for i := first; i < first+together; i++ {
				event := &velocityv1.StreamRequest_Record{Record: payment(fmt.Sprintf("%0120d", i), "streamed")}
				must.Succeed(t, stream.Send(&velocityv1.StreamRequest{Request: event}))
			}
			for range together {
				_, err := stream.Recv()
				must.Succeed(t, err)
			}
		}
		if got, err := r.recordByGRPC(t.Context(), "last", "streamed"); got != events+1 {
			t.Errorf("the count is %d: %v", got, err)
		}
	})
}

// The first node may have passed an event on before it hung, and the last can't know.
func TestNoEventIsSaidToBeRefused(t *testing.T) {
	t.Parallel()
	withEachBalancer(t, func(t *testing.T, r *rig) {
		r.Nodes[0].Kill()
		r.Nodes[1].Kill()
		for i := range 3 {
			devtest.Eventually(t, func() error {
				_, webErr := r.recordByHTTP(t.Context(), fmt.Sprint(i), "card")
				reply, err := r.rpc.Record(r.authorize(t.Context()), payment(fmt.Sprint(i), "card"))
				if strings.Contains(fmt.Sprint(webErr), `"refused"`) || reply.GetOutcome() == velocityv1.Outcome_OUTCOME_REFUSED {
					t.Errorf("HTTP gave %v, and gRPC %v", webErr, reply)
				} else if !strings.Contains(fmt.Sprint(webErr), `"unknown"`) {
					return fmt.Errorf("HTTP gave %w", webErr)
				}
				return err
			})
		}
	})
}
