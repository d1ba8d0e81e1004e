package source

import (
	"errors"
	"io"
)

// A ReadError is a failure to get an input's bytes. Unlike damage in them, it may not come again in another reading.
type ReadError struct{ error }

func (e ReadError) Unwrap() error { return e.error }

// failingForGood repeats its reader's first error, since a buffer's Peek reports one only once.
type failingForGood struct {
	in  io.Reader
	err error
}

func (r *failingForGood) Read(p []byte) (n int, _ error) {
	if r.err == nil {
		if n, r.err = r.in.Read(p); r.err != nil && !errors.Is(r.err, io.EOF) {
			r.err = ReadError{r.err}
		}
	}
	return n, r.err
}
