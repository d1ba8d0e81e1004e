package grpcapi

import (
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator/intake"
)

// A stream has a slot for each request in flight. Without a free one the server stops reading, and flow control holds the caller.
// It starts with slotsAtOnce, and gets as many more whenever it runs out and the node has memory to spare.
const (
	slotsAtOnce   = 16
	maxUnanswered = 1024
)

var (
	errNoRequest = intake.Errorf(intake.InvalidRequest, "request", "request must be a record or counts")
	errStopping  = status.Error(codes.Unavailable, "this node is stopping; requests that have no reply were not started, so send them to another")
)

// A stream reads requests on one goroutine and writes replies on another, so a slow key holds up no other.
type stream struct {
	*service
	rpc      pb.VelocityService_StreamServer
	slots    int
	free     chan struct{}
	answered chan *exchange

	mu         sync.Mutex
	ended      bool
	unanswered sync.WaitGroup
}

func (s *service) Stream(rpc pb.VelocityService_StreamServer) (err error) {
	if err := s.authorizeAny(rpc); err != nil {
		return err
	}
	release, err := holdCharge(rpc.Context())
	if err != nil {
		return err
	}
	defer release()
	st := &stream{service: s, rpc: rpc, free: make(chan struct{}, maxUnanswered), answered: make(chan *exchange, maxUnanswered)}
	st.addSlots()
	go st.reply()
	received := make(chan error, 1)
	go func() { received <- st.receive() }()
	select {
	case err = <-received:
	case <-s.stopping:
		err = errStopping
	}
	st.mu.Lock()
	st.ended = true
	st.mu.Unlock()
	st.unanswered.Wait()
	close(st.answered)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (s *stream) addSlots() {
	s.slots += slotsAtOnce
	for range slotsAtOnce {
		s.free <- struct{}{}
	}
}

// begin waits for a slot, and reports false if the stream takes no more requests.
func (s *stream) begin() bool {
	if len(s.free) == 0 && s.slots < maxUnanswered && chargeSlots(s.rpc.Context()) {
		s.addSlots()
	}
	<-s.free
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ended {
		s.unanswered.Add(1)
	}
	return !s.ended
}

// authorizeAny keeps a caller who may do nothing from holding a stream open.
func (s *service) authorizeAny(rpc pb.VelocityService_StreamServer) error {
	_, err := s.authorize(rpc.Context(), true)
	if err != nil {
		_, err = s.authorize(rpc.Context(), false)
	}
	return err
}

func (s *stream) receive() error {
	for ctx := s.rpc.Context(); ; {
		request, err := s.rpc.Recv()
		if err != nil {
			return err
		}
		// Checked for each request, so that a withdrawn credential ends its streams.
		cluster, err := s.authorize(ctx, request.GetRecord() != nil)
		if err != nil {
			return err
		}
		if !s.begin() {
			return errStopping
		}
		x := newExchange(s.answered)
		x.tag, x.write, x.mistake = request.GetTag(), request.GetRecord() != nil, nil
		switch r := request.GetRequest().(type) {
		case *pb.StreamRequest_Record:
			err = x.startRecord(ctx, cluster, r.Record)
		case *pb.StreamRequest_Counts:
			err = x.startCounts(ctx, cluster, r.Counts)
		default:
			err = errNoRequest
		}
		if err != nil {
			x.mistake = err
			s.answered <- x
		}
	}
}

func (s *stream) reply() {
	var r responder // Send has encoded a response by the time it returns
	for x := range s.answered {
		response := &pb.StreamResponse{Tag: x.tag}
		switch reply := &x.call.Reply; {
		case x.mistake != nil:
			response.Response = &pb.StreamResponse_Error{Error: s.reject(x.mistake, x.write)}
		case reply.Mistake != nil:
			response.Response = &pb.StreamResponse_Error{Error: s.reject(reply.Mistake, x.write)}
		case reply.Outcome != "":
			response.Response = &pb.StreamResponse_Record{Record: r.recordResponse(x.id, reply)}
		default:
			response.Response = &pb.StreamResponse_Counts{Counts: r.countsResponse(reply)}
		}
		x.release()
		_ = s.rpc.Send(response) // a broken stream fails Recv too, which reports it
		s.free <- struct{}{}
		s.unanswered.Done()
	}
}
