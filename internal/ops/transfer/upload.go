package transfer

import (
	"io"
	"net/http"
	"time"

	"example.com/velocity/internal/ops/rpc"
)

// An upload is a request's body, which may be slow to come. Buffers on the way hide its progress from the sender,
// so the node answers 102 as a sign of life for as long as bytes arrive. Only the handler's goroutine may read it.
type upload struct {
	w        http.ResponseWriter
	r        *http.Request
	signedAt time.Time
}

func newUpload(w http.ResponseWriter, r *http.Request) io.Reader {
	u := &upload{w: w, r: r}
	u.extend()
	return u
}

func (u *upload) extend() {
	u.signedAt = time.Now()
	control, deadline := http.NewResponseController(u.w), u.signedAt.Add(readLimit)
	_, _ = control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline) // where the transport can
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.r.Body.Read(p)
	if n > 0 && time.Since(u.signedAt) >= rpc.HeartbeatEvery {
		if u.extend(); u.r.Proto == "HTTP/1.1" { // which the commands speak
			u.w.WriteHeader(http.StatusProcessing)
		}
	}
	return n, err
}
