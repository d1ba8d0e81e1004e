package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestTopShowsEveryKindOfKeyWithItsExportedHashAndIDs(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: featureFile(t, `
fields: {device: key, ip: ip, shop: label}
features:
  - {name: by_device, events: login, by: device, window: 1h}
  - {name: by_ip, events: login, by: ip, window: 1h}
  - {name: by_shop, events: login, by: [device, shop], window: 1h}`)})
	expectOutput(t, c, "top", 0, "No key was busy")
	expectOutput(t, c, "top country", 1, "the keys have device, ip, shop")
	expectOutput(t, c, "top --limit 101", 1, "limit must be")
	go func() {
		for n := 0; t.Context().Err() == nil; n++ {
			body := fmt.Sprintf(`{"id": "try\u001b%d", "type": "login", "fields": {"device": "bot-%d", "ip": "192.0.2.7", "shop": "s 1"}}`, n, n%2)
			if response, err := http.Post("http://"+c.Nodes[1].Addr+"/v1/events", "", strings.NewReader(body)); err == nil {
				_ = response.Body.Close()
			}
		}
	}()
	var top admin.Top
	for ctx := devtest.Context(t); len(top.Keys) < 3 && ctx.Err() == nil; {
		must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, "top --json --limit 1", 0)), &top))
	}
	exported := expectOutput(t, c, "export events", 0)
	var kinds []string
	for _, k := range top.Keys {
		kinds = append(kinds, k.Kind())
		if !strings.Contains(exported, fmt.Sprintf(`%q:%q`, k.By[0], k.Key[0])) || !strings.HasPrefix(k.IDs[0], "try") || k.PerSecond == 0 {
			t.Errorf("%+v matches no exported event", k)
		}
	}
	if slices.Sort(kinds); !slices.Equal(kinds, []string{"device", "device + shop", "ip"}) {
		t.Errorf("got %+v", top)
	}
	if text := expectOutput(t, c, "top shop", 0, "|s 1 ", `"try\x1b`); strings.Contains(text, "\nip ") {
		t.Errorf("a kind without the field is shown:\n%s", text)
	}

	connection := must.Get(grpc.NewClient(c.Nodes[1].Addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer connection.Close()
	rpc, inGo := pb.NewVelocityServiceClient(connection), must.Get(client.Dial(t.Context(), client.Options{Addrs: c.Addrs()}))
	defer inGo.Close()
	if _, err := rpc.Top(t.Context(), &pb.TopRequest{Limit: 101}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("over gRPC, a bad limit gave %v", err)
	}
	if _, err := inGo.Top(t.Context(), "country", 0); !errors.As(err, new(*client.Error)) {
		t.Errorf("in Go, a bad field gave %v", err)
	}
	c.Nodes[0].Kill() // which leads a shard
	devtest.Eventually(t, func() error {
		overGRPC, fromGo := must.Get(rpc.Top(t.Context(), &pb.TopRequest{Field: "ip"})), must.Get(inGo.Top(t.Context(), "ip", 0))
		if len(overGRPC.GetMissingShards())+len(fromGo.MissingShards) > 0 {
			t.Fatalf("shards are missing: %v and %+v", overGRPC, fromGo)
		} else if len(overGRPC.GetKeys()) != 1 || len(fromGo.Keys) != 1 || !slices.Equal(overGRPC.GetKeys()[0].GetKey(), fromGo.Keys[0].Key) {
			return fmt.Errorf("got %v and %+v", overGRPC, fromGo)
		}
		return nil
	})
}

func TestTopNeedsATokenOnASecuredCluster(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, TLS: true})
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must.Get(os.ReadFile(c.CredentialsFile("ca.pem"))))
	connection := must.Get(grpc.NewClient(c.Nodes[0].Addr, grpc.WithTransportCredentials(credentials.NewTLS(config))))
	defer connection.Close()
	if _, err := pb.NewVelocityServiceClient(connection).Top(t.Context(), new(pb.TopRequest)); status.Code(err) != codes.Unauthenticated {
		t.Errorf("without a token, it gave %v", err)
	}
	token := strings.TrimSpace(string(must.Get(os.ReadFile(c.CredentialsFile("admin.token")))))
	inGo := must.Get(client.Dial(t.Context(), client.Options{Addrs: c.Addrs(), TLS: config, Token: token}))
	defer inGo.Close()
	must.Get(inGo.Top(t.Context(), "", 0))
}
