package grpcapi

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"

	"example.com/velocity/internal/testing/must"
)

func TestMessagesAreInflatedInTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := encoding.GetCompressor(gzip.Name).(inflater)
		i.turns = make(chan struct{}, 1)
		var message bytes.Buffer
		must.Succeed(t, must.Get(i.Compress(&message)).Close())
		if _, err := i.Decompress(strings.NewReader("junk")); err == nil {
			t.Fatal("junk was inflated")
		}
		started := make(chan io.Reader, 2)
		for range 2 {
			go func() { started <- must.Get(i.Decompress(bytes.NewReader(message.Bytes()))) }()
		}
		for range 2 {
			if synctest.Wait(); len(started) != 1 {
				t.Fatalf("%d messages are being inflated, want 1", len(started))
			}
			must.Succeed(t, (<-started).(io.Closer).Close())
		}
	})
}
