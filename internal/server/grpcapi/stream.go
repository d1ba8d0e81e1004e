package grpcapi

import (
	"errors"
	"io"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/coordinator/intake"
)

// maxUnanswered bounds a stream's requests in flight. Past it the server stops reading, and flow control holds the caller.
const maxUnanswered = 1024

var errNoRequest = intake.Errorf(intake.InvalidRequest, "request", "request must be a record or counts")

// A stream reads requests on one goroutine and writes replies on another, so a slow key holds up no other.
type stream struct {
	*service
	rpc        pb.VelocityService_StreamServer
	unanswered chan struct{}
	answered   chan *exchange
}

func (s *service) Stream(rpc pb.VelocityService_StreamServer) error {
	if err := s.authorizeAny(rpc); err != nil {
		return err
	}
	st := &stream{s, rpc, make(chan struct{}, maxUnanswered), make(chan *exchange, maxUnanswered)}
	go st.reply()
	err := st.receive()
	for range maxUnanswered { // once it holds every slot, all replies are out
		st.unanswered <- struct{}{}
	}
	close(st.answered)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// authorizeAny keeps a caller who may do nothing from holding a stream open.
func (s *service) authorizeAny(rpc pb.VelocityService_StreamServer) error {
	if s.authorize(rpc.Context(), true) == nil {
		return nil
	}
	return s.authorize(rpc.Context(), false)
}

func (s *stream) receive() error {
	for ctx := s.rpc.Context(); ; {
		request, err := s.rpc.Recv()
		if err != nil {
			return err
		}
		// Checked for each request, so that a withdrawn credential ends its streams.
		if err := s.authorize(ctx, request.GetRecord() != nil); err != nil {
			return err
		}
		s.unanswered <- struct{}{}
		x := newExchange(s.answered)
		x.tag, x.mistake = request.GetTag(), nil
		switch r := request.GetRequest().(type) {
		case *pb.StreamRequest_Record:
			err = x.startRecord(ctx, s.cluster, r.Record)
		case *pb.StreamRequest_Counts:
			err = x.startCounts(ctx, s.cluster, r.Counts)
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
			response.Response = &pb.StreamResponse_Error{Error: errorMessage(x.mistake)}
		case reply.Mistake != nil:
			response.Response = &pb.StreamResponse_Error{Error: errorMessage(reply.Mistake)}
		case reply.Outcome != "":
			response.Response = &pb.StreamResponse_Record{Record: r.recordResponse(x.id, reply)}
		default:
			response.Response = &pb.StreamResponse_Counts{Counts: r.countsResponse(reply)}
		}
		x.release()
		_ = s.rpc.Send(response) // a broken stream fails Recv too, which reports it
		<-s.unanswered
	}
}
