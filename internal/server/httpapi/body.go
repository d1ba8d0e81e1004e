package httpapi

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"

	"example.com/velocity/internal/coordinator/intake"
)

const (
	contentEncoding                 = "Content-Encoding"
	unsupportedEncoding intake.Code = "unsupported_encoding"
)

// compressions are the encodings that change a body's bytes. Any other is ignored, since some libraries put the charset there.
var (
	gzipNames    = []string{"gzip", "x-gzip"}
	compressions = append([]string{"deflate", "br", "zstd", "compress"}, gzipNames...)
)

func isCompressed(r *http.Request) bool { return isOneOf(r.Header.Get(contentEncoding), compressions) }

// sizeOf returns the size of a request's JSON, or -1 if that isn't known before it is read.
func sizeOf(r *http.Request) int64 {
	if isCompressed(r) {
		return -1
	}
	return r.ContentLength
}

// readBody reads a request's JSON. The limit holds both as it is sent, and once it is unpacked.
func readBody(body *bytes.Buffer, w http.ResponseWriter, r *http.Request, limit int64) error {
	if r.ContentLength > limit {
		return tooLarge(limit)
	}
	body.Reset()
	sent := http.MaxBytesReader(w, r.Body, limit)
	switch encoding := r.Header.Get(contentEncoding); {
	case isOneOf(encoding, gzipNames):
		return explainRead(inflate(body, w, sent, limit), "the body isn't whole gzip, as its Content-Encoding says, or came too slowly")
	case isCompressed(r):
		return intake.Errorf(unsupportedEncoding, "", "the body's Content-Encoding is %s; send it as it is, or in gzip", encoding)
	default:
		_, err := body.ReadFrom(sent)
		return explainRead(err, "the body was cut short, or came too slowly")
	}
}

func inflate(body *bytes.Buffer, w http.ResponseWriter, packed io.Reader, limit int64) error {
	unpacked, err := gzip.NewReader(packed)
	if err == nil {
		_, err = body.ReadFrom(http.MaxBytesReader(w, unpacked, limit))
	}
	return err
}

// explainRead turns the error of reading a body into the caller's mistake.
func explainRead(err error, cause string) error {
	if err == nil {
		return nil
	}
	if over, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return tooLarge(over.Limit)
	}
	return intake.Errorf(intake.InvalidJSON, "", "%s", cause)
}

func tooLarge(limit int64) error {
	return intake.Errorf(intake.TooLarge, "", "the body is over %d KiB", limit>>10)
}
