package conformance

import (
	"errors"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestTokensOverTLS(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Shards: 4, TLS: true})
	conn, err := grpc.NewClient(cluster.Nodes[0].Addr, grpc.WithTransportCredentials(credentials.NewTLS(cluster.TLS)))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx := devtest.Context(t)
	recordOverGRPC := func(token string) codes.Code {
		ctx := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
		_, err := pb.NewVelocityServiceClient(conn).Record(ctx, &pb.RecordRequest{Id: "a", Type: "auth"})
		return status.Code(err)
	}
	dial := func(token string) (*client.Client, error) {
		return client.Dial(ctx, client.Options{Addrs: cluster.Addrs(), TLS: cluster.TLS, Token: token, Lanes: 1})
	}

	if _, err := dial("wrong"); err == nil || recordOverGRPC("wrong") != codes.Unauthenticated {
		t.Error("a wrong token was let in")
	}
	for role, want := range map[security.Role]struct {
		code codes.Code
		err  error
	}{security.ClientRead: {codes.PermissionDenied, client.ErrReadOnly}, security.Client: {codes.OK, nil}} {
		token, err := security.ReadToken(cluster.CredentialsFile(role.String() + security.TokenSuffix))
		if err != nil {
			t.Fatal(err)
		}
		c, err := dial(token)
		if err != nil {
			t.Fatal(err)
		}
		_, err = c.Record(ctx, client.Event{ID: "a", Type: "auth"})
		if code := recordOverGRPC(token); code != want.code || !errors.Is(err, want.err) {
			t.Errorf("%v: gRPC gave %v, and the Go client %v", role, code, err)
		}
		c.Close()
	}
}
