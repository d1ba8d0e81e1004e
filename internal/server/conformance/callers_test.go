package conformance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

type fields map[string]string

// A request is an event, or a read if it has no kind.
type request struct {
	id, kind string
	time     time.Time
	fields   fields
	features []string
	windows  []client.Window
	strict   bool
	timeout  time.Duration
}

// A caller sends a request through one interface, and reports in the Go client's terms.
// It returns a *client.Error for a mistake, and no error for an event that wasn't acknowledged.
type caller func(context.Context, request) (client.Reply, error)

var interfaces = []struct {
	name    string
	connect func(t *testing.T, addr string) caller
}{
	{"http", overHTTP}, {"grpc", overGRPC}, {"grpc_stream", overStream},
	{"go", overGo}, {"go_direct", overGoDirectly}, {"go_plain", overGoWithoutTheSecret},
}

func overGo(t *testing.T, addr string) caller {
	c, err := client.Dial(t.Context(), client.Options{Addrs: []string{addr}, Lanes: 2})
	if err != nil {
		t.Fatal(err)
	}
	return overClient(t, c)
}

func overGoDirectly(t *testing.T, addr string) caller {
	return overClient(t, client.Over(must.Get(pool.Dial(t.Context(), pool.Options{Addrs: []string{addr}, Direct: true})), nil))
}

type untrustedPool struct{ *pool.Pool }

func (untrustedPool) MayHash() bool         { return false }
func (untrustedPool) Hasher() *event.Hasher { return event.NewHasher(nil) }

func overGoWithoutTheSecret(t *testing.T, addr string) caller {
	return overClient(t, client.Over(untrustedPool{must.Get(pool.Dial(t.Context(), pool.Options{Addrs: []string{addr}}))}, nil))
}

func overClient(t *testing.T, c *client.Client) caller {
	t.Cleanup(c.Close)
	return func(ctx context.Context, r request) (client.Reply, error) {
		ctx, cancel := context.WithTimeout(ctx, r.timeout)
		defer cancel()
		var values []client.Field
		for name, value := range r.fields {
			values = append(values, client.Text(name, value))
		}
		var options []client.Option
		if r.strict {
			options = append(options, client.Strict())
		}
		if r.kind == "" {
			return c.Counts(ctx, client.Query{Fields: values, Features: r.features, Windows: r.windows}, options...)
		}
		reply, err := c.Record(ctx, client.Event{ID: r.id, Type: r.kind, Time: r.time, Fields: values, Windows: r.windows}, options...)
		if errors.Is(err, reply.Err()) {
			err = nil
		}
		return reply, err
	}
}

func overHTTP(_ *testing.T, addr string) caller {
	return func(ctx context.Context, r request) (client.Reply, error) {
		path, body := "counts", map[string]any{"fields": r.fields, "features": r.features}
		if r.kind != "" {
			path, body = "events", map[string]any{"fields": r.fields, "id": r.id, "type": r.kind}
		}
		if !r.time.IsZero() {
			body["time"] = r.time
		}
		if r.windows != nil {
			body["windows"] = windowsInJSON(r.windows)
		}
		text, err := json.Marshal(body)
		if err != nil {
			return client.Reply{}, err
		}
		return post(ctx, fmt.Sprintf("http://%s/v1/%s?strict=%t&timeout_ms=%d",
			addr, path, r.strict, r.timeout.Milliseconds()), text)
	}
}

func windowsInJSON(windows []client.Window) map[string]any {
	spell := func(b client.Bound) any {
		return map[feature.BoundKind]any{feature.AtTime: time.UnixMilli(b.Millis), feature.BeforeAsOf: fmt.Sprint(b.Millis/1000, "s")}[b.Kind]
	}
	all := map[string]any{}
	for _, w := range windows {
		all[w.Name] = map[string]any{"feature": w.Feature, "from": spell(w.From), "to": spell(w.To)}
	}
	return all
}

type httpReply struct {
	client.Reply
	AsOf              time.Time `json:"as_of"`
	Features, Windows map[string]httpValue
	Error             *client.Error
}

type httpValue struct {
	Status   client.Status
	Value    json.RawMessage
	AgeMs    int64 `json:"age_ms"`
	Reason   client.Reason
	Progress uint8
	From, To time.Time
}

// post labels the body as curl does by default.
func post(ctx context.Context, url string, body []byte) (client.Reply, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return client.Reply{}, err
	}
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return client.Reply{}, err
	}
	defer response.Body.Close()
	var got httpReply
	switch err := json.NewDecoder(response.Body).Decode(&got); {
	case err != nil:
		return client.Reply{}, err
	case got.Error != nil && response.StatusCode/100 == 4:
		return client.Reply{}, got.Error
	case got.Error == nil && got.Err() == nil && response.StatusCode == http.StatusOK,
		got.Err() != nil && response.StatusCode == http.StatusServiceUnavailable:
		return got.convert()
	}
	return client.Reply{}, fmt.Errorf("status %d came with %+v", response.StatusCode, got)
}

func (h *httpReply) convert() (reply client.Reply, err error) {
	reply = h.Reply
	reply.AsOf = h.AsOf
	convert := func(name string, f httpValue) client.Feature {
		figure := client.Feature{
			Name: name, Status: f.Status, Empty: string(f.Value) == "null",
			Age: time.Duration(f.AgeMs) * time.Millisecond, Reason: f.Reason,
			Progress: f.Progress,
		}
		if f.Status != client.Unavailable {
			err = errors.Join(err, json.Unmarshal(f.Value, &figure.Value))
		} else if f.Value != nil {
			err = errors.Join(err, fmt.Errorf("%s is unavailable but has a value", name))
		}
		return figure
	}
	for name, f := range h.Features {
		reply.Features = append(reply.Features, convert(name, f))
	}
	for name, w := range h.Windows {
		reply.Windows = append(reply.Windows, client.WindowValue{Feature: convert(name, w), From: w.From, To: w.To})
	}
	return reply, err
}

func dialGRPC(t *testing.T, addr string) pb.VelocityServiceClient {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return pb.NewVelocityServiceClient(conn)
}

func overGRPC(t *testing.T, addr string) caller {
	service := dialGRPC(t, addr)
	return func(ctx context.Context, r request) (client.Reply, error) {
		if r.kind == "" {
			response, err := service.Counts(ctx, r.message().GetCounts())
			return fromFigures(response), fromStatus(err)
		}
		response, err := service.Record(ctx, r.message().GetRecord())
		return fromRecord(response), fromStatus(err)
	}
}

func overStream(t *testing.T, addr string) caller {
	service := dialGRPC(t, addr)
	return func(ctx context.Context, r request) (client.Reply, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := service.Stream(ctx)
		if err != nil {
			return client.Reply{}, err
		}
		_ = stream.Send(r.message()) // Recv has the cause
		switch response, err := stream.Recv(); {
		case response.GetError() != nil:
			return client.Reply{}, fromError(response.GetError())
		case response.GetRecord() != nil:
			return fromRecord(response.GetRecord()), nil
		default:
			return fromFigures(response.GetCounts()), err
		}
	}
}

func (r request) message() *pb.StreamRequest {
	timeout := uint32(r.timeout.Milliseconds())
	if r.kind == "" {
		counts := &pb.CountsRequest{Fields: r.fields, Features: r.features, Strict: r.strict, TimeoutMs: timeout, Windows: apitest.WindowMessages(r.windows)}
		return &pb.StreamRequest{Request: &pb.StreamRequest_Counts{Counts: counts}}
	}
	record := &pb.RecordRequest{Id: r.id, Type: r.kind, Fields: r.fields, Strict: r.strict, TimeoutMs: timeout, Windows: apitest.WindowMessages(r.windows)}
	if !r.time.IsZero() {
		record.TimeMs = new(r.time.UnixMilli())
	}
	return &pb.StreamRequest{Request: &pb.StreamRequest_Record{Record: record}}
}

func fromRecord(response *pb.RecordResponse) client.Reply {
	reply := fromFigures(response)
	reply.Outcome = client.Outcome(enumWord(response.GetOutcome()))
	reply.Duplicate, reply.Time = response.GetDuplicate(), time.UnixMilli(response.GetTimeMs())
	return reply
}

type figures interface {
	GetAsOfMs() int64
	GetFeatures() []*pb.Feature
	GetWindows() []*pb.WindowValue
	GetWarnings() []*pb.Warning
}

func fromFigures(response figures) client.Reply {
	reply := client.Reply{AsOf: time.UnixMilli(response.GetAsOfMs())}
	for _, f := range response.GetFeatures() {
		reply.Features = append(reply.Features, fromFeature(f))
	}
	for _, w := range response.GetWindows() {
		value := client.WindowValue{Feature: fromFeature(w.GetValue()), From: time.UnixMilli(w.GetFromMs())}
		if w.ToMs != nil {
			value.To = time.UnixMilli(w.GetToMs())
		}
		reply.Windows = append(reply.Windows, value)
	}
	for _, w := range response.GetWarnings() {
		reply.Warnings = append(reply.Warnings, client.Warning{Field: w.GetField(), Message: w.GetMessage()})
	}
	return reply
}

func fromFeature(f *pb.Feature) client.Feature {
	return client.Feature{
		Name: f.GetName(), Status: client.Status(enumWord(f.GetStatus())), Value: f.GetValue(),
		Empty:  f.Value == nil && f.GetStatus() != pb.Status_STATUS_UNAVAILABLE,
		Age:    time.Duration(f.GetAgeMs()) * time.Millisecond,
		Reason: client.Reason(f.GetReason()), Progress: uint8(f.GetProgress()),
	}
}

// enumWord turns STATUS_OK into ok.
func enumWord(value fmt.Stringer) string {
	_, word, _ := strings.Cut(strings.ToLower(value.String()), "_")
	return word
}

func fromStatus(err error) error {
	if s := status.Convert(err); s.Code() == codes.InvalidArgument && len(s.Details()) == 1 {
		return fromError(s.Details()[0].(*pb.Error))
	}
	return err
}

func fromError(e *pb.Error) error {
	return &client.Error{Code: intake.Code(e.GetCode()), Field: e.GetField(), Message: e.GetMessage()}
}
