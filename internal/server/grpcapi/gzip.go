package grpcapi

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/platform/quota"
)

// isCompressed reports whether a call's messages may be. gRPC keeps that header out of the metadata.
func isCompressed(call context.Context) bool {
	stream, ok := grpc.ServerTransportStreamFromContext(call).(interface{ RecvCompress() string })
	return ok && stream.RecvCompress() == gzip.Name
}

// replyPlainly keeps gRPC from compressing a call's replies as its requests are, which takes about 1 MiB for each.
func replyPlainly(call context.Context) {
	_ = grpc.SetSendCompressor(call, encoding.Identity) // it fails only once the call has ended
}

func streamPlainly(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if isCompressed(stream.Context()) {
		replyPlainly(stream.Context())
	}
	return handler(server, stream)
}

// chargeInflated charges a compressed message by its true size, once that is known.
func chargeInflated(call context.Context, read func(any) error) func(any) error {
	c, limited := call.Value(chargeKey{}).(*charge)
	if !limited {
		return read
	}
	return func(message any) error {
		if err := read(message); err != nil {
			return err
		}
		if size := proto.Size(message.(proto.Message)); size > smallMessage && !c.take(2*int64(size), quota.Share.Take) {
			return errNoMemory
		}
		return nil
	}
}
