package grpcapi_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func TestAStopEndsAWatchOfHealth(t *testing.T) {
	server, n := grpcapi.New(func() bool { return true }), new(node)
	n.account.EventBytes = func() int64 { return 0 }
	addr := apitest.ServeHTTP2(t.Context(), t, func(conn *h2.Conn, head *h2.Head) { server.Open(conn, head, n) })
	conn := must.Get(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	watch := must.Get(healthpb.NewHealthClient(conn).Watch(ctx, new(healthpb.HealthCheckRequest)))
	must.Get(watch.Recv())
	server.Stop()
	var err error
	for err == nil {
		_, err = watch.Recv()
	}
	if status.Code(err) != codes.Unavailable {
		t.Errorf("the watch ended with %v", err)
	}
}
