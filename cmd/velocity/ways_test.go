package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

type sentEvent struct {
	ID       string         `json:"id"`
	Type     string         `json:"type"`
	Fields   map[string]any `json:"fields"`
	Features []string       `json:"features,omitempty"`
}

// A way records an event, which the cluster dates if the time is zero. It returns the reply's ok values as NAME=VALUE, and !FIELD for each warning.
type way func(sentEvent, time.Time) []string

// ways connect to a node until the test ends.
var ways = map[string]func(testing.TB, *devcluster.Node) way{"HTTP": dialHTTP, "gRPC": dialGRPC, "Go": dialGo}

const mostCallers = 256

func dialHTTP(t testing.TB, node *devcluster.Node) way {
	c := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: mostCallers}}
	t.Cleanup(c.CloseIdleConnections)
	return func(e sentEvent, at time.Time) []string { return recordOverHTTP(t, c, node.Addr, e, at) }
}

func dialGRPC(t testing.TB, node *devcluster.Node) way {
	connection := must.Get(grpc.NewClient(node.Addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { _ = connection.Close() })
	return func(e sentEvent, at time.Time) []string { return recordOverGRPC(t, connection, e, at) }
}

func dialGo(t testing.TB, node *devcluster.Node) way {
	c := must.Get(client.Dial(t.Context(), client.Options{Addrs: []string{node.Addr}}))
	t.Cleanup(c.Close)
	return func(e sentEvent, at time.Time) []string { return recordInGo(t, c, e, at) }
}

func spellValue(name string, ok bool, value *int64) string {
	if !ok {
		return name + " is flagged"
	}
	return name + "=" + string(must.Get(json.Marshal(value)))
}

func recordOverHTTP(t testing.TB, c *http.Client, addr string, e sentEvent, at time.Time) (got []string) {
	body := must.Get(json.Marshal(struct {
		sentEvent
		Time time.Time `json:"time,omitzero"`
	}{e, at}))
	response, err := c.Post("http://"+addr+"/v1/events", "", bytes.NewReader(body))
	must.Succeed(t, err)
	defer response.Body.Close()
	var reply struct {
		Features map[string]struct {
			Status string
			Value  *int64
		}
		Warnings []struct{ Field string }
	}
	must.Succeed(t, json.NewDecoder(response.Body).Decode(&reply))
	for name, f := range reply.Features {
		got = append(got, spellValue(name, f.Status == "ok", f.Value))
	}
	for _, w := range reply.Warnings {
		got = append(got, "!"+w.Field)
	}
	return got
}

func recordOverGRPC(t testing.TB, connection *grpc.ClientConn, e sentEvent, at time.Time) (got []string) {
	request := &pb.RecordRequest{Id: e.ID, Type: e.Type, Fields: map[string]string{}, Features: e.Features}
	if !at.IsZero() {
		request.TimeMs = new(at.UnixMilli())
	}
	for name, value := range e.Fields {
		request.Fields[name] = fmt.Sprint(value)
	}
	reply := must.Get(pb.NewVelocityServiceClient(connection).Record(t.Context(), request))
	for _, f := range reply.GetFeatures() {
		got = append(got, spellValue(f.GetName(), f.GetStatus() == pb.Status_STATUS_OK, f.Value))
	}
	for _, w := range reply.GetWarnings() {
		got = append(got, "!"+w.GetField())
	}
	return got
}

func recordInGo(t testing.TB, c *client.Client, e sentEvent, at time.Time) (got []string) {
	sent := client.Event{ID: e.ID, Type: e.Type, Time: at, Features: e.Features}
	for name, value := range e.Fields {
		switch value := value.(type) {
		case bool:
			sent.Fields = append(sent.Fields, client.Bool(name, value))
		case int:
			sent.Fields = append(sent.Fields, client.Int(name, int64(value)))
		case string:
			sent.Fields = append(sent.Fields, client.Text(name, value))
		}
	}
	reply := must.Get(c.Record(t.Context(), sent))
	for _, f := range reply.Features {
		value := &f.Value
		if f.Empty {
			value = nil
		}
		got = append(got, spellValue(f.Name, f.Status == client.OK, value))
	}
	for _, w := range reply.Warnings {
		got = append(got, "!"+w.Field)
	}
	return got
}

// expectEveryWay sends an event each way, with an id and a card of that way's own, unless its card is empty.
func expectEveryWay(t *testing.T, c *devcluster.Cluster, e sentEvent, want string) {
	t.Helper()
	for name, dial := range ways {
		own := e
		own.ID, own.Fields = name+e.ID, map[string]any{"card": name}
		maps.Copy(own.Fields, e.Fields)
		if got := strings.Join(slices.Sorted(slices.Values(dial(t, c.Nodes[1])(own, time.Time{}))), " "); got != want {
			t.Errorf("%+v got %q, not %q", own, got, want)
		}
	}
}
