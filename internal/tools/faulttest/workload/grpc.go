package workload

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	api "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/tools/faulttest/record"
)

// grpcCaller talks to one node with the stock client. It connects at its first call, and a call waits for the connection.
type grpcCaller struct {
	*grpc.ClientConn
	token string
}

func newGRPCCaller(t *Target, addr string) (*grpcCaller, error) {
	security := insecure.NewCredentials()
	if t.TLS != nil {
		security = credentials.NewTLS(t.TLS)
	}
	const retryEvery = 100 * time.Millisecond
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)), grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: retryEvery, Multiplier: 1, MaxDelay: retryEvery}, MinConnectTimeout: grace,
		}))
	return &grpcCaller{conn, t.Token}, err
}

func (c *grpcCaller) call(ctx context.Context, op *record.Op, timeout time.Duration) record.Reply {
	ctx, cancel := context.WithTimeout(ctx, timeout+grace)
	defer cancel()
	if c.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.token)
	}
	service, timeoutMS := api.NewVelocityServiceClient(c), uint32(timeout.Milliseconds())
	if !op.IsWrite() {
		reply, err := service.Counts(ctx, &api.CountsRequest{Fields: op.Fields, TimeoutMs: timeoutMS})
		if err != nil {
			return record.Reply{Error: err.Error()}
		}
		return record.Reply{AsOf: reply.GetAsOfMs(), Features: valuesOf(reply.GetFeatures())}
	}
	request := &api.RecordRequest{Id: op.ID, Type: op.Type, Fields: op.Fields, Strict: op.Strict, TimeoutMs: timeoutMS}
	if op.Time != 0 {
		request.TimeMs = &op.Time
	}
	reply, err := service.Record(ctx, request)
	if err != nil {
		return record.Reply{Error: err.Error()}
	}
	return record.Reply{
		Outcome: wordOf(reply.GetOutcome().String()), Duplicate: reply.GetDuplicate(),
		Stamp: reply.GetTimeMs(), AsOf: reply.GetAsOfMs(), Features: valuesOf(reply.GetFeatures()),
	}
}

// valuesOf gives features the form that they have in HTTP.
func valuesOf(features []*api.Feature) map[string]record.Value {
	values := make(map[string]record.Value, len(features))
	for _, f := range features {
		v := record.Value{Status: wordOf(f.GetStatus().String()), Reason: f.GetReason(), Value: f.Value}
		if v.Status != record.OK {
			v.AgeMS = new(f.GetAgeMs())
		}
		values[f.GetName()] = v
	}
	return values
}

// wordOf turns STATUS_OK into ok.
func wordOf(enum string) string {
	_, word, _ := strings.Cut(enum, "_")
	return strings.ToLower(word)
}
