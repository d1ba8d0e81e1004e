package grpcapi

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
)

// This file is gRPC's use of HTTP/2, as doc/PROTOCOL-HTTP2.md in github.com/grpc/grpc describes it.

const (
	// A message follows a prefix: a byte that says whether it is compressed, and its size in four.
	prefixBytes = 5
	maxMessage  = 64 << 10
)

var (
	replyHeaders = []h2.Field{{Name: ":status", Value: "200"}, {Name: "content-type", Value: "application/grpc"}}
	okTrailers   = []h2.Field{{Name: "grpc-status", Value: "0"}}

	errTooLarge     = status.Errorf(codes.ResourceExhausted, "the message is over %d KiB", maxMessage>>10)
	errMalformed    = status.Error(codes.Internal, "the message is cut short, or doesn't decode")
	errBadTimeout   = status.Error(codes.Internal, "malformed grpc-timeout")
	errUnknownCodec = status.Error(codes.Unimplemented, "the only grpc-encoding is gzip")
)

var timeoutUnits = [256]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

func (t *terms) readHeaders(head *h2.Head, clock host.Host) error {
	switch head.Get("grpc-encoding") {
	case "", "identity":
	case "gzip":
		t.gzipped = true
	default:
		return errUnknownCodec
	}
	t.repeated = head.Get(account.RepeatedHeader) != ""
	timeout := head.Get("grpc-timeout")
	if timeout == "" {
		return nil
	}
	const century = 100 * 365 * 24 * time.Hour // a longer time could overflow
	unit := timeoutUnits[timeout[len(timeout)-1]]
	count, err := strconv.ParseUint(timeout[:len(timeout)-1], 10, 32)
	if err != nil || unit == 0 {
		return errBadTimeout
	}
	t.deadline = clock.Now() + time.Duration(min(count, uint64(century/unit)))*unit
	return nil
}

// nextMessage returns the message that input starts with, and how much of input that is. That is zero until all of it has come.
func (t *terms) nextMessage(input []byte, ended bool) (message []byte, used int, err error) {
	if len(input) >= prefixBytes {
		used = prefixBytes + int(binary.BigEndian.Uint32(input[1:]))
	}
	switch whole := used > 0 && used <= len(input); {
	case used > prefixBytes+maxMessage:
		return nil, 0, errTooLarge
	case !whole && (!ended || len(input) == 0):
		return nil, 0, nil
	case whole && input[0] == 0:
		return input[prefixBytes:used], used, nil
	case whole && input[0] == 1 && t.gzipped:
		message, err = inflate(input[prefixBytes:used])
		return message, used, err
	}
	return nil, 0, errMalformed
}

var inflaters = sync.Pool{New: func() any { return new(gzip.Reader) }}

func inflate(compressed []byte) ([]byte, error) {
	inflater := inflaters.Get().(*gzip.Reader)
	defer inflaters.Put(inflater)
	if err := inflater.Reset(bytes.NewReader(compressed)); err != nil {
		return nil, errMalformed
	}
	message, err := io.ReadAll(io.LimitReader(inflater, maxMessage+1))
	switch {
	case err != nil:
		return nil, errMalformed
	case len(message) > maxMessage:
		return nil, errTooLarge
	}
	return message, nil
}

func appendPrefix(dst []byte, size int) []byte {
	return binary.BigEndian.AppendUint32(append(dst, 0), uint32(size))
}

// trailersOf words the end of a call: a gRPC status, or nil for success.
func trailersOf(err error) []h2.Field {
	if err == nil {
		return okTrailers
	}
	s := status.Convert(err).Proto()
	fields := []h2.Field{
		{Name: "grpc-status", Value: strconv.Itoa(int(s.GetCode()))}, {Name: "grpc-message", Value: percentEncode(s.GetMessage())},
	}
	if errors.Is(err, errUnknownCodec) {
		fields = append(fields, h2.Field{Name: "grpc-accept-encoding", Value: "gzip"})
	}
	if len(s.GetDetails()) == 0 {
		return fields
	}
	details, _ := proto.Marshal(s) // it can only fail for a message that isn't UTF-8, and mistakes are worded in that
	return append(fields, h2.Field{Name: "grpc-status-details-bin", Value: base64.RawStdEncoding.EncodeToString(details)})
}

// statusAlone is the whole reply to a call that ends before any message.
func statusAlone(err error) []h2.Field { return slices.Concat(replyHeaders, trailersOf(err)) }

func percentEncode(text string) string {
	var encoded strings.Builder
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '%' {
			fmt.Fprintf(&encoded, "%%%02X", c)
		} else {
			encoded.WriteByte(c)
		}
	}
	return encoded.String()
}
