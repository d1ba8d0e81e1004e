// Package grpcapi serves events and reads over gRPC, as api/velocity/v1/velocity.proto describes.
//
// It speaks gRPC's protocol over package h2, so that a call runs on a front thread from socket to socket.
// The gRPC library's server took several goroutines for each; journal/http-and-grpc.md has the measurements.
package grpcapi

import (
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/transport/security"
)

// What calls are charged against their caller's memory, besides their requests.
const (
	callBytes    = 12 << 10
	smallMessage = 4 << 10            // which callBytes covers. A larger one counts as twice its size
	streamBytes  = h2.Window + 64<<10 // its unread input and its unwritten replies
)

var (
	errNoMemory        = status.Error(codes.Unavailable, "this caller's calls and streams take all the memory that it may have; try again")
	errUnauthenticated = status.Error(codes.Unauthenticated, security.ErrUnauthenticated.Error())
	errForbidden       = status.Error(codes.PermissionDenied, "the credential's role doesn't allow this")
	errUnknownMethod   = status.Error(codes.Unimplemented, "unknown service or method")
)

// A Caller is the server's side of one connection.
type Caller interface {
	// Identify returns the account and the role of a token, or an error if it must try again later.
	// If only a place for the connection is lacking, it returns both.
	Identify(token string) (*account.Account, security.Role, error)
	// OwnPlace returns the connection's place for a unary call.
	OwnPlace() *account.OwnPlace
}

// A Server serves VelocityService, and the standard health and reflection services, which need no token.
type Server struct{ *standardServices }

// New returns a server whose health service follows ready.
func New(ready func() bool) *Server { return &Server{startStandardServices(ready)} }

// IsCall reports whether a request is one of gRPC, which gRPC-Web is not.
func IsCall(head *h2.Head) bool {
	rest, found := strings.CutPrefix(head.Get("content-type"), "application/grpc")
	return head.Method == http.MethodPost && found && (rest == "" || rest[0] == '+' || rest[0] == ';')
}

// Open accepts a call, or refuses it.
func (s *Server) Open(conn *h2.Conn, head *h2.Head, caller Caller) {
	if conn.MaxAge == 0 { // gRPC's clients, unlike some of HTTP, move to a new connection without failing a call
		conn.MaxAge = account.ConnectionAge()
		conn.IdleTimeout = conn.MaxAge
	}
	if err := s.open(conn, head, caller); err != nil {
		conn.Refuse(statusAlone(err), nil)
	}
}

func (s *Server) open(conn *h2.Conn, head *h2.Head, caller Caller) (err error) {
	t := terms{caller: caller, token: security.BearerToken(head.Get("authorization"))}
	t.account, t.role, err = caller.Identify(t.token)
	if err != nil && (t.account == nil || head.Path != healthpb.Health_Check_FullMethodName) { // a probe needs no place
		return status.Error(codes.Unavailable, err.Error())
	}
	if err := t.readHeaders(head, conn.Thread()); err != nil {
		return err
	}
	switch head.Path {
	case pb.VelocityService_Record_FullMethodName:
		return openUnary(conn, &t, recordRequest)
	case pb.VelocityService_Counts_FullMethodName:
		return openUnary(conn, &t, countsRequest)
	case pb.VelocityService_Stream_FullMethodName:
		return openStream(conn, &t)
	case pb.VelocityService_Top_FullMethodName:
		if err := t.authorize(countsRequest); err != nil {
			return err
		}
	}
	return s.openStandard(conn, head.Path, &t)
}

// terms are what a call's headers settle.
type terms struct {
	caller   Caller
	token    string
	account  *account.Account
	role     security.Role
	deadline time.Duration // on the thread's clock; zero for none
	repeated bool          // see account.RepeatedHeader
	gzipped  bool
	charged  account.Hold // until the call's work is done and its replies have left
}

func (t *terms) charge(amount int64) error {
	if !t.charged.Take(t.account.Memory, amount, quota.Share.Take) {
		return errNoMemory
	}
	return nil
}

func (t *terms) authorize(kind requestKind) error {
	switch {
	case t.role == security.Nobody:
		return errUnauthenticated
	case kind == recordRequest && !t.role.Includes(security.Record):
		return errForbidden
	}
	return nil
}
