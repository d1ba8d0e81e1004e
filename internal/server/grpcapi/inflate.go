package grpcapi

import (
	"io"
	"runtime"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
)

func init() {
	encoding.RegisterCompressor(inflater{encoding.GetCompressor(gzip.Name), make(chan struct{}, runtime.GOMAXPROCS(0))})
}

// An inflater works on a few messages at a time, since none is charged for its true size until it is inflated.
// gRPC hands it whole messages, so a slow caller can't keep a turn.
type inflater struct {
	encoding.Compressor
	turns chan struct{}
}

func (i inflater) Decompress(message io.Reader) (io.Reader, error) {
	i.turns <- struct{}{}
	inflated, err := i.Compressor.Decompress(message)
	if err != nil {
		<-i.turns
		return nil, err
	}
	return inflating{inflated.(io.ReadCloser), i.turns}, nil
}

type inflating struct {
	io.ReadCloser
	turns chan struct{}
}

func (i inflating) Close() error {
	defer func() { <-i.turns }()
	return i.ReadCloser.Close()
}
