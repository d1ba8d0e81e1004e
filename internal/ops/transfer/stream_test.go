package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/ops/rpc"
)

func skip([]byte) error { return nil }

func TestOnlyAWholeStreamReadsWithoutError(t *testing.T) {
	var stream bytes.Buffer
	writeStream(t.Context(), &stream, func(emit func([]byte) error) error { return errors.Join(emit([]byte("one")), emit([]byte("two"))) })
	whole := stream.Bytes()
	var got []string
	err := readStream(&stream, func(record []byte) error {
		got = append(got, string(record))
		return nil
	})
	if err != nil || !slices.Equal(got, []string{"one", "two"}) {
		t.Fatalf("read %q, %v", got, err)
	}
	for i := range whole {
		if readStream(bytes.NewReader(whole[:i]), skip) == nil {
			t.Errorf("a stream cut at byte %d passed", i)
		}
		for bit := range 8 {
			damaged := slices.Clone(whole)
			damaged[i] ^= 1 << bit
			if readStream(bytes.NewReader(damaged), skip) == nil {
				t.Errorf("a stream with bit %d of byte %d flipped passed", bit, i)
			}
		}
	}
}

// clientOf reaches a node that writes its reply with serve.
func clientOf(serve func(io.Writer)) Client {
	return Client{Call: func(ctx context.Context, _, _, _ string, _ io.Reader) (*http.Response, error) {
		body, w := io.Pipe()
		context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
		go serve(w)
		return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
	}}
}

func TestASilentNodeIsGivenUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := clientOf(func(io.Writer) {}).Import(t.Context(), "", NewChunk(0)); !errors.Is(err, rpc.ErrSilent) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestASlowNodeIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := clientOf(func(w io.Writer) {
			writeStream(t.Context(), w, func(emit func([]byte) error) error {
				time.Sleep(10 * rpc.SilenceLimit)
				return emit(appendBucket(nil, audit.Bucket{Value: -7}))
			})
		})
		var value int64
		err := client.Buckets(t.Context(), Replica{}, 0, nil, func(b audit.Bucket) error {
			value = b.Value
			time.Sleep(10 * rpc.SilenceLimit) // a slow consumer is no silent node either
			return nil
		})
		if err != nil || value != -7 {
			t.Fatalf("got %d, %v", value, err)
		}
	})
}
