package driver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	velocityv1 "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/tools/load/traffic"
)

// Sizes that HTTP/2 and gRPC fix, in bytes.
const (
	frameHeaderSize   = 9
	firstWindow       = 65_535
	headerTableSize   = 4096
	messagePrefixSize = 5
)

// A grpcSession is the client's side of gRPC on one HTTP/2 connection. It stands in for grpc-go, whose goroutines for
// each connection and each call would make a thousand channels the limit of a run.
//
// The framer and the header encoder write to memory, so their errors are dropped.
type grpcSession struct {
	options   *Options
	names     names
	streaming bool                    // all calls share one Stream call
	calls     map[uint64]*channelCall // by tag if streaming, and else by HTTP/2 stream
	lastTag   uint64

	framer         *http2.Framer
	output         bytes.Buffer // to be sent
	input          []byte       // received, and not yet a whole frame
	frame          bytes.Reader // what the framer reads
	message        []byte       // the request that is being made
	streamed       []byte       // received on the Stream call, and not yet a whole message
	headers        []hpack.HeaderField
	headerBlock    bytes.Buffer
	headerEncoder  *hpack.Encoder
	headerDecoder  *hpack.Decoder
	status, reason string // in the latest headers

	nextStream, mostStreams uint32
	// The bytes that may be sent are connectionRoom, and on one stream streamWindow. The Stream call has used streamUsed.
	connectionRoom, streamWindow, streamUsed int
	unreturned                               uint32 // bytes received since the last window update
}

func newGRPCSession(o *Options, addr string, names names) *grpcSession {
	s := &grpcSession{
		options: o, names: names, streaming: o.Via == "grpc-stream", calls: map[uint64]*channelCall{},
		nextStream: 1, mostStreams: math.MaxUint32, connectionRoom: firstWindow, streamWindow: firstWindow,
	}
	s.framer = http2.NewFramer(&s.output, &s.frame)
	s.framer.SetReuseFrames()
	s.headerEncoder, s.headerDecoder = hpack.NewEncoder(&s.headerBlock), hpack.NewDecoder(headerTableSize, s.noteHeader)
	s.setHeaders(o, addr)
	s.output.WriteString(http2.ClientPreface)
	_ = s.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: flowWindow})
	_ = s.framer.WriteWindowUpdate(0, flowWindow-firstWindow)
	if s.streaming {
		s.open(velocityv1.VelocityService_Stream_FullMethodName)
	}
	return s
}

func (s *grpcSession) setHeaders(o *Options, addr string) {
	add := func(name, value string) { s.headers = append(s.headers, hpack.HeaderField{Name: name, Value: value}) }
	scheme := "http"
	if o.TLS != nil {
		scheme = "https"
	}
	add(":path", "")
	add(":method", "POST")
	add(":scheme", scheme)
	add(":authority", addr)
	add("content-type", "application/grpc")
	add("te", "trailers")
	if !s.streaming {
		add("grpc-timeout", fmt.Sprintf("%dm", (o.Timeout+grace).Milliseconds()))
	}
	if o.Token != "" {
		add("authorization", "Bearer "+o.Token)
	}
}

func (s *grpcSession) open(method string) (stream uint32) {
	s.headers[0].Value = method
	s.headerBlock.Reset()
	for _, header := range s.headers {
		_ = s.headerEncoder.WriteField(header)
	}
	stream, s.nextStream = s.nextStream, s.nextStream+2
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: s.headerBlock.Bytes(), EndHeaders: true})
	return stream
}

// sharedStream is the HTTP/2 stream of the Stream call.
const sharedStream = 1

// start adds a call to the output, unless the node has no room for it yet.
func (s *grpcSession) start(call *channelCall) bool {
	s.lastTag++
	s.message = append(s.message[:0], make([]byte, messagePrefixSize)...)
	if s.streaming {
		s.message = appendStreamRequest(s.message, s.lastTag, &call.Request, s.options)
	} else {
		s.message = appendRequest(s.message, &call.Request, s.options)
	}
	size := len(s.message)
	binary.BigEndian.PutUint32(s.message[1:], uint32(size-messagePrefixSize))
	if size > min(s.connectionRoom, s.streamWindow-s.streamUsed) || !s.streaming && uint32(len(s.calls)) >= s.mostStreams {
		return false
	}
	s.connectionRoom -= size
	if s.streaming {
		s.streamUsed += size
		s.calls[s.lastTag] = call
		_ = s.framer.WriteData(sharedStream, false, s.message)
		return true
	}
	method := velocityv1.VelocityService_Record_FullMethodName
	if call.Request.Class == traffic.Read {
		method = velocityv1.VelocityService_Counts_FullMethodName
	}
	stream := s.open(method)
	s.calls[uint64(stream)], call.response = call, call.response[:0]
	_ = s.framer.WriteData(stream, true, s.message)
	return true
}

// receive finishes calls until reading or the session fails.
func (s *grpcSession) receive(conn io.Reader) error {
	for {
		s.input = slices.Grow(s.input, leastRead)
		n, err := conn.Read(s.input[len(s.input):cap(s.input)])
		if n == 0 {
			return err
		}
		rest, err := s.takeFrames(s.input[:len(s.input)+n])
		if err != nil {
			return err
		}
		s.input = append(s.input[:0], rest...)
	}
}

func (s *grpcSession) takeFrames(input []byte) (rest []byte, err error) {
	for len(input) >= frameHeaderSize {
		size := frameHeaderSize + int(binary.BigEndian.Uint32(input)>>8)
		if len(input) < size {
			break
		}
		s.frame.Reset(input[:size])
		frame, err := s.framer.ReadFrame()
		if err == nil {
			err = s.takeFrame(frame)
		}
		if err != nil {
			return nil, err
		}
		input = input[size:]
	}
	return input, nil
}

func (s *grpcSession) takeFrame(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.DataFrame:
		s.returnWindow(f.Length)
		return s.takeData(f)
	case *http2.HeadersFrame:
		return s.takeHeaders(f)
	case *http2.SettingsFrame:
		s.takeSettings(f)
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			s.connectionRoom += int(f.Increment)
		} else if s.streaming {
			s.streamUsed -= int(f.Increment)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = s.framer.WritePing(true, f.Data)
		}
	case *http2.RSTStreamFrame:
		if s.streaming || s.calls[uint64(f.StreamID)] != nil {
			return fmt.Errorf("the node reset a call: %v", f.ErrCode)
		}
	case *http2.GoAwayFrame:
		return fmt.Errorf("the node is closing the connection: %v", f.ErrCode)
	}
	return nil
}

func (s *grpcSession) takeSettings(f *http2.SettingsFrame) {
	if window, set := f.Value(http2.SettingInitialWindowSize); set {
		s.streamWindow = int(window)
	}
	if most, set := f.Value(http2.SettingMaxConcurrentStreams); set {
		s.mostStreams = most
	}
	if size, set := f.Value(http2.SettingHeaderTableSize); set {
		s.headerEncoder.SetMaxDynamicTableSizeLimit(size)
	}
	if !f.IsAck() {
		_ = s.framer.WriteSettingsAck()
	}
}

func (s *grpcSession) returnWindow(received uint32) {
	s.unreturned += received
	if s.unreturned < flowWindow/4 {
		return
	}
	_ = s.framer.WriteWindowUpdate(0, s.unreturned)
	if s.streaming {
		_ = s.framer.WriteWindowUpdate(sharedStream, s.unreturned)
	}
	s.unreturned = 0
}

func (s *grpcSession) takeData(f *http2.DataFrame) error {
	if !s.streaming {
		if call := s.calls[uint64(f.StreamID)]; call != nil {
			call.response = append(call.response, f.Data()...)
		}
		return nil
	}
	s.streamed = append(s.streamed, f.Data()...)
	message, rest, whole := cutMessage(s.streamed)
	for ; whole; message, rest, whole = cutMessage(rest) {
		tag, response, err := splitStreamResponse(message)
		if err := s.finish(tag, response, err); err != nil {
			return err
		}
	}
	s.streamed = append(s.streamed[:0], rest...)
	return nil
}

func cutMessage(data []byte) (message, rest []byte, whole bool) {
	if len(data) < messagePrefixSize {
		return nil, data, false
	}
	end := messagePrefixSize + int(binary.BigEndian.Uint32(data[1:]))
	if len(data) < end {
		return nil, data, false
	}
	return data[messagePrefixSize:end], data[end:], true
}

func (s *grpcSession) noteHeader(header hpack.HeaderField) {
	switch header.Name {
	case "grpc-status":
		s.status = header.Value
	case "grpc-message":
		s.reason = header.Value
	}
}

func (s *grpcSession) takeHeaders(f *http2.HeadersFrame) error {
	s.status, s.reason = "", ""
	_, err := s.headerDecoder.Write(f.HeaderBlockFragment())
	err = errors.Join(err, s.headerDecoder.Close())
	if err != nil || !f.StreamEnded() {
		return err
	}
	code, err := strconv.Atoi(s.status)
	if err != nil {
		return errors.New("a call ended without a gRPC status")
	}
	failure := rejectionOf(status.Error(codes.Code(code), s.reason))
	call := s.calls[uint64(f.StreamID)]
	if s.streaming || call == nil {
		return errors.Join(errors.New("the node ended the stream"), failure)
	}
	response, _, whole := cutMessage(call.response)
	if failure == nil && !whole {
		failure = errMalformed
	}
	return s.finish(uint64(f.StreamID), response, failure)
}

// finish ends a call with its response, or with the failure that came in its place.
func (s *grpcSession) finish(key uint64, response []byte, failure error) error {
	call := s.calls[key]
	if call == nil {
		return fmt.Errorf("a reply has the tag %d, which no request had", key)
	}
	delete(s.calls, key)
	if failure == nil {
		failure = s.names.decodeResponse(&call.Reply, call.Request.Class, response)
	}
	call.Reply.Err = failure
	call.Done()
	return nil
}
