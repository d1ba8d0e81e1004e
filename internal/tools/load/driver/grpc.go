package driver

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	velocityv1 "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	channelsPerNode = 4       // one goroutine writes all of a channel's frames
	flowWindow      = 1 << 20 // a fixed window spares the pings that would size it
)

var (
	grpcOutcomes = map[velocityv1.Outcome]answer.Outcome{
		velocityv1.Outcome_OUTCOME_STORED:  answer.Stored,
		velocityv1.Outcome_OUTCOME_UNKNOWN: answer.Unknown,
		velocityv1.Outcome_OUTCOME_REFUSED: answer.Refused,
	}
	grpcStatuses = map[velocityv1.Status]answer.Status{
		velocityv1.Status_STATUS_OK:          answer.OK,
		velocityv1.Status_STATUS_STALE:       answer.Stale,
		velocityv1.Status_STATUS_UNAVAILABLE: answer.Unavailable,
	}
)

// A grpcTransport uses the generated client: unary calls, and a stream for a batch.
type grpcTransport struct {
	options *Options
	names   names
	nodes   []velocityv1.VelocityServiceClient
	ctx     context.Context
	jobs    chan grpcJob

	stream    velocityv1.VelocityService_StreamClient
	endStream context.CancelFunc
}

type grpcJob struct {
	node  int
	batch []*Exchange
}

func newGRPCDriver(o Options, addrs []string, names names) (Driver, error) {
	security, ctx := insecure.NewCredentials(), context.Background()
	if o.TLS != nil {
		security = credentials.NewTLS(o.TLS)
	}
	if o.Token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+o.Token)
	}
	var channels []*grpc.ClientConn
	closeAll := func() {
		for _, channel := range channels {
			_ = channel.Close() // no call is in flight
		}
	}
	var clients [channelsPerNode][]velocityv1.VelocityServiceClient
	for i := range channelsPerNode * len(addrs) {
		channel, err := grpc.NewClient("passthrough:///"+addrs[i%len(addrs)], grpc.WithTransportCredentials(security),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcapi.Codec)),
			grpc.WithStaticStreamWindowSize(flowWindow), grpc.WithStaticConnWindowSize(flowWindow))
		if err != nil {
			closeAll()
			return nil, err
		}
		channel.Connect()
		channels = append(channels, channel)
		clients[i/len(addrs)] = append(clients[i/len(addrs)], velocityv1.NewVelocityServiceClient(channel))
	}
	return newDispatcher(o, len(addrs), func(index int, finished func(error)) transport {
		t := &grpcTransport{
			options: &o, names: names, nodes: clients[index/len(addrs)%channelsPerNode], ctx: ctx, jobs: make(chan grpcJob, 1),
		}
		go t.run(finished)
		return t
	}, closeAll), nil
}

func (t *grpcTransport) start(node int, batch []*Exchange) { t.jobs <- grpcJob{node, batch} }

func (t *grpcTransport) close() { close(t.jobs) }

func (t *grpcTransport) run(finished func(error)) {
	defer t.dropStream()
	for job := range t.jobs {
		finished(t.exchange(job.node, job.batch))
	}
}

func (t *grpcTransport) dropStream() {
	if t.endStream != nil {
		t.endStream()
	}
	t.stream, t.endStream = nil, nil
}

func (t *grpcTransport) exchange(node int, batch []*Exchange) (err error) {
	if len(batch) > 1 {
		err = t.streamed(t.nodes[node], batch)
	} else {
		err = t.unary(t.nodes[node], batch[0])
	}
	if err != nil {
		t.dropStream()
	}
	return rejectionOf(err)
}

// rejectionOf turns the gRPC errors that no retry can cure into a RejectedError.
func rejectionOf(err error) error {
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.Unauthenticated || code == codes.PermissionDenied {
		return RejectedError{err.Error()}
	}
	return err
}

func (t *grpcTransport) unary(node velocityv1.VelocityServiceClient, x *Exchange) error {
	ctx, cancel := context.WithTimeout(t.ctx, t.options.Timeout+grace)
	defer cancel()
	event := t.encode(&x.Request)
	if x.Request.Class != traffic.Read {
		response, err := node.Record(ctx, event)
		t.decode(&x.Reply, response)
		return err
	}
	response, err := node.Counts(ctx, &velocityv1.CountsRequest{
		Fields: event.Fields, Strict: event.Strict, TimeoutMs: event.TimeoutMs,
	})
	t.decode(&x.Reply, &velocityv1.RecordResponse{AsOfMs: response.GetAsOfMs(), Features: response.GetFeatures()})
	return err
}

func (t *grpcTransport) streamed(node velocityv1.VelocityServiceClient, batch []*Exchange) (err error) {
	var ctx context.Context
	if t.stream == nil {
		ctx, t.endStream = context.WithCancel(t.ctx)
	}
	defer time.AfterFunc(t.options.Timeout+grace, t.endStream).Stop()
	if t.stream == nil {
		if t.stream, err = node.Stream(ctx); err != nil {
			return err
		}
	}
	for i, x := range batch {
		request := &velocityv1.StreamRequest_Record{Record: t.encode(&x.Request)}
		if err := t.stream.Send(&velocityv1.StreamRequest{Tag: uint64(i), Request: request}); err != nil {
			return err
		}
	}
	for range batch {
		response, err := t.stream.Recv()
		if err != nil {
			return err
		}
		if response.Tag >= uint64(len(batch)) {
			return fmt.Errorf("a reply has the tag %d, which no request had", response.Tag)
		}
		reply := &batch[response.Tag].Reply
		t.decode(reply, response.GetRecord())
		if response.GetError() != nil {
			reply.Err = RejectedError{response.GetError().Message}
		}
	}
	return nil
}

func (t *grpcTransport) encode(q *traffic.Request) *velocityv1.RecordRequest {
	var text [64]byte
	fields := make(map[string]string, traffic.FieldCount)
	for f, name := range q.Fields() {
		fields[name] = string(q.AppendValue(text[:0], f))
	}
	return &velocityv1.RecordRequest{
		Id: string(q.AppendID(text[:0])), Type: q.Type.String(), TimeMs: new(q.Time), Fields: fields,
		Strict: t.options.Strict, TimeoutMs: uint32(t.options.Timeout.Milliseconds()),
	}
}

func (t *grpcTransport) decode(reply *traffic.Reply, from *velocityv1.RecordResponse) {
	t.names.reset(reply)
	reply.Outcome, reply.Duplicate, reply.AsOf = grpcOutcomes[from.GetOutcome()], from.GetDuplicate(), from.GetAsOfMs()
	for _, f := range from.GetFeatures() {
		t.names.set(reply, f.Name, answer.Value{
			Status: grpcStatuses[f.Status], Value: f.GetValue(), Reason: answer.Reason(f.Reason),
		})
	}
}
