package server

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

func TestARevokedTokenStaysRevokedUntilItIsRenamed(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	n, file, scorer := c.Nodes[0], c.CredentialsFile(security.TokensFile), bearer(c, 0, tokenOf(t, c, security.Record))
	all := must.Get(os.ReadFile(file))
	write := func(name string) {
		must.Succeed(t, security.WritePrivate(file, bytes.Replace(all, []byte("\nrecord "), []byte("\n"+name+" "), 1)))
	}
	write("#")
	expectLog(t, n, `revoked="[{Name:record Role:record}]"`)

	write("record")
	must.Succeed(t, security.Issue(c.CredentialsFile(""), security.Order{Callers: []security.Caller{{Name: "later", Role: security.Read}}}))
	expectLog(t, n, `{Name:later Role:read}`)
	if code, _ := scorer.call(t, eventsPath, anEvent); code != http.StatusUnauthorized {
		t.Fatalf("with an older copy of the file, the token got %d", code)
	}
	expectLog(t, n, `allow them" node=n1 callers="[{Name:record Role:record}]"`)
	n.Signal(syscall.SIGTERM)
	<-n.Exited()
	history := filepath.Join(n.DataDir, historyFile)
	must.Succeed(t, os.Remove(history))
	must.Succeed(t, os.Symlink(history, history)) // which can be replaced, but not read
	devtest.Restart(t, n)
	scorer.expect(t, eventsPath, anEvent, http.StatusUnauthorized)

	write("scorer")
	expectLog(t, n, `added="[{Name:scorer Role:record}]"`)
	scorer.expect(t, eventsPath, anEvent, http.StatusOK)
}

func TestAConnectionThatRepeatsItsHeadFollowsItsToken(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	scorer, file := bearer(c, 0, tokenOf(t, c, security.Record)), c.CredentialsFile(security.TokensFile)
	bearer(c, 0, tokenOf(t, c, security.Read)).after(t, scorer).expect(t, eventsPath, anEvent, http.StatusForbidden)

	scorer = scorer.after(t, scorer)
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(must.Get(os.ReadFile(file)), []byte("\nrecord "), []byte("\n# "), 1)))
	expectLog(t, c.Nodes[0], `revoked="[{Name:record Role:record}]"`)
	scorer.expect(t, eventsPath, anEvent, http.StatusUnauthorized)
}

func TestARevokedTokenStaysRevokedOnAnEmptiedNode(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	emptied, file, scorer := c.Nodes[0], c.CredentialsFile(security.TokensFile), bearer(c, 0, tokenOf(t, c, security.Record))
	older := must.Get(os.ReadFile(file))
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(older, []byte("\nrecord "), []byte("\n# "), 1)))
	for _, n := range c.Nodes {
		expectLog(t, n, `revoked="[{Name:record Role:record}]"`)
	}
	emptied.Stop()
	must.Succeed(t, os.RemoveAll(emptied.DataDir))
	must.Succeed(t, security.WritePrivate(file, older))
	devtest.Restart(t, emptied)
	if code, _ := scorer.call(t, eventsPath, anEvent); code != http.StatusUnauthorized {
		t.Errorf("the token got %d", code)
	}
}

func TestAnEmptiedNodeThatReachesNoPeerTakesNoToken(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	revoked := tokenOf(t, c, security.Record)
	emptied, file, scorer := c.Nodes[0], c.CredentialsFile(security.TokensFile), bearer(c, 0, revoked)
	older := must.Get(os.ReadFile(file))
	must.Succeed(t, security.WritePrivate(file, bytes.Replace(older, []byte("\nrecord "), []byte("\n# "), 1)))
	for _, n := range c.Nodes {
		expectLog(t, n, `revoked="[{Name:record Role:record}]"`)
		n.Stop()
	}
	must.Succeed(t, os.RemoveAll(emptied.DataDir))
	must.Succeed(t, security.WritePrivate(file, older))

	for range 2 { // a restart mustn't find a history
		emptied.Stop()
		must.Succeed(t, emptied.Start())
		devtest.Eventually(t, func() error {
			_, err := admin.NewClient(emptied.Addr, c.TLS, c.Token).Status(t.Context())
			return err
		})
		for _, path := range []string{eventsPath, admin.Prefix + "accept-risk"} {
			if _, reply := adminOf(c, 0).call(t, path, anEvent); !strings.Contains(reply, errAwaitsRevocations.Error()) {
				t.Errorf("%s answers %s", path, reply)
			}
		}
	}
	scorer.expect(t, eventsPath, anEvent, http.StatusServiceUnavailable)
	_, err := link.Introduce(t.Context(), []string{emptied.Addr}, c.TLS, link.Hello{Token: revoked})
	if err == nil || !strings.Contains(err.Error(), errAwaitsRevocations.Error()) {
		t.Errorf("a Go client is told %v", err)
	}
	conn := must.Get(grpc.NewClient(emptied.Addr, grpc.WithTransportCredentials(credentials.NewTLS(c.TLS))))
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(devtest.Context(t), "authorization", "Bearer "+revoked)
	if _, err := pb.NewVelocityServiceClient(conn).Counts(ctx, &pb.CountsRequest{}); status.Code(err) != codes.Unavailable {
		t.Errorf("a gRPC caller is told %v", err)
	}

	devtest.Restart(t, c.Nodes[1:]...)
	must.Succeed(t, emptied.WaitReady(devtest.Context(t)))
	scorer.expect(t, eventsPath, anEvent, http.StatusUnauthorized)
	adminOf(c, 0).expect(t, eventsPath, anEvent, http.StatusOK)
}

// Its folder has a history of tokens, which is all that a node has after a power cut, when it must serve.
func TestLimitARestoredNodeThatReachesNoPeerTakesARevokedToken(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	restored, file, scorer := c.Nodes[0], c.CredentialsFile(security.TokensFile), bearer(c, 0, tokenOf(t, c, security.Record))
	olderTokens, olderFolder := must.Get(os.ReadFile(file)), t.TempDir()
	devtest.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(restored.DataDir, historyFile))
		return err
	})
	restored.Stop()
	must.Succeed(t, os.CopyFS(olderFolder, os.DirFS(restored.DataDir)))
	devtest.Restart(t, restored)

	must.Succeed(t, security.WritePrivate(file, bytes.Replace(olderTokens, []byte("\nrecord "), []byte("\n# "), 1)))
	for _, n := range c.Nodes {
		expectLog(t, n, `revoked="[{Name:record Role:record}]"`)
		n.Stop()
	}
	must.Succeed(t, os.RemoveAll(restored.DataDir))
	must.Succeed(t, os.CopyFS(restored.DataDir, os.DirFS(olderFolder)))
	must.Succeed(t, security.WritePrivate(file, olderTokens))
	must.Succeed(t, restored.Start())
	devtest.Eventually(t, func() error {
		_, err := admin.NewClient(restored.Addr, c.TLS, c.Token).Status(t.Context())
		return err
	})
	var accepted error
	if code, _ := scorer.call(t, "/metrics", ""); code != http.StatusUnauthorized {
		accepted = fmt.Errorf("the token got %d", code)
	}
	knownbug.Limit(t, "an older folder with an older tokens file knows of no revocation", accepted, "the token got 200")

	devtest.Restart(t, c.Nodes[1:]...)
	devtest.Eventually(t, func() error {
		if code, _ := scorer.call(t, "/metrics", ""); code != http.StatusUnauthorized {
			return fmt.Errorf("once the others are back, the token gets %d", code)
		}
		return nil
	})
}
