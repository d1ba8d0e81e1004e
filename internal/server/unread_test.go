package server

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// nodeWithLongReplies returns the address of a small node whose reply to an event is about 40 kB.
func nodeWithLongReplies(t *testing.T) string {
	var features strings.Builder
	features.WriteString("fields: {card: key}\nfeatures:\n")
	for i := range 400 {
		fmt.Fprintf(&features, "  - {name: authorisations_on_this_card_in_the_last_%d_minutes, events: [auth], by: [card], window: %[1]dm}\n", i+1)
	}
	path := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(path, []byte(features.String()), 0o600))
	return devtest.Start(t, devcluster.Options{Nodes: 1, Memory: 256 << 20, Features: path}).Nodes[0].Addr
}

func TestABatchKeepsItsMemoryUntilItsReplyHasLeft(t *testing.T) {
	t.Parallel()
	const event = `{"id":"a","type":"auth","fields":{"card":"c"}}`
	addr := nodeWithLongReplies(t)
	batch := posting("/v1/events/batch?timeout_ms=1000", "", `{"events":[`+strings.Repeat(event+",", 299)+event+"]}")
	for _, earlier := range []int{0, 2} { // after a plain request, another server has the connection
		var unread []net.Conn
		send := func() (refused bool) {
			conn := connect(t, addr, "")
			must.Succeed(t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
			unread = append(unread, conn)
			replies := bufio.NewReader(conn)
			for range earlier {
				must.Get(conn.Write([]byte(posting(eventsPath, "", event))))
				readStatus(t, replies)
			}
			must.Get(conn.Write([]byte(batch)))
			return strings.Fields(must.Get(replies.ReadString('\n')))[1] == fmt.Sprint(http.StatusServiceUnavailable)
		}
		for !send() {
			if len(unread) == 20 {
				t.Fatalf("after %d requests each, 20 connections have an unread reply of 10 MB", earlier)
			}
		}
		for _, conn := range unread {
			must.Succeed(t, conn.Close())
		}
		devtest.Eventually(t, func() error {
			if status := readStatus(t, bufio.NewReader(connect(t, addr, batch))); status == http.StatusServiceUnavailable {
				return fmt.Errorf("with the slow callers gone, a batch got %d", status)
			}
			return nil
		})
	}
}

func TestAUnaryCallKeepsItsMemoryUntilItsReplyHasLeft(t *testing.T) {
	t.Parallel()
	const calls = 1000 // over twice what the node has memory for
	addr, request := nodeWithLongReplies(t), &pb.CountsRequest{Fields: map[string]string{"card": "c"}}
	conn := connect(t, addr, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	must.Succeed(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	must.Succeed(t, framer.WriteSettingsAck())
	for id := uint32(1); !isRefusedUnread(t, framer, id, request); id += 2 {
		if id > 2*calls {
			t.Fatalf("%d replies wait for a caller who reads none", calls)
		}
	}
	must.Succeed(t, conn.Close())

	reader := must.Get(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer reader.Close()
	for range calls {
		devtest.Eventually(t, func() error {
			_, err := pb.NewVelocityServiceClient(reader).Counts(devtest.Context(t), request)
			return err
		})
	}
}

// isRefusedUnread makes a call, and reports whether the headers of its reply end it.
func isRefusedUnread(t *testing.T, framer *http2.Framer, id uint32, request *pb.CountsRequest) bool {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"},
		{":path", pb.VelocityService_Counts_FullMethodName}, {"content-type", "application/grpc"},
	} {
		must.Succeed(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	body := must.Get(proto.Marshal(request))
	must.Succeed(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true}))
	must.Succeed(t, framer.WriteData(id, true, append([]byte{0, 0, 0, 0, byte(len(body))}, body...)))
	for {
		if reply, is := must.Get(framer.ReadFrame()).(*http2.HeadersFrame); is && reply.StreamID == id {
			return reply.StreamEnded()
		}
	}
}
