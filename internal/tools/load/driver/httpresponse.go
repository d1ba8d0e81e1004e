package driver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
)

const maxReplySize = 64 << 20

var errUnfinished = errors.New("the reply has yet to come in full")

// response fills the replies of a batch from all that its connection has received, or returns errUnfinished.
func (d *replyDecoder) response(input []byte, batch []*Exchange) error {
	switch status, body, err := splitResponse(input); {
	case len(input) > maxReplySize:
		return fmt.Errorf("a reply is over %d bytes", maxReplySize)
	case err != nil:
		return err
	default:
		return d.decode(status, body, batch)
	}
}

// decode fills the replies of a batch from a whole response.
func (d *replyDecoder) decode(status int, body []byte, batch []*Exchange) error {
	switch {
	case status >= 400 && status < 500 && status != http.StatusTooManyRequests:
		return RejectedError{fmt.Sprintf("HTTP %d: %s", status, bytes.TrimSpace(body))}
	case len(batch) > 1:
		return d.batch(body, batch)
	default:
		return d.single(body, &batch[0].Reply)
	}
}

func splitResponse(input []byte) (status int, body []byte, err error) {
	const statusAt, lengthName = len("HTTP/1.1 "), "Content-Length:"
	head, body, found := bytes.Cut(input, []byte("\r\n\r\n"))
	if !found {
		return 0, nil, errUnfinished
	}
	if status, err = strconv.Atoi(string(head[min(statusAt, len(head)):min(statusAt+3, len(head))])); err != nil {
		return 0, nil, fmt.Errorf("%.40q is not an HTTP status line", head)
	}
	for line := range bytes.Lines(head) {
		if len(line) > len(lengthName) && bytes.EqualFold(line[:len(lengthName)], []byte(lengthName)) {
			length, err := strconv.Atoi(string(bytes.TrimSpace(line[len(lengthName):])))
			if len(body) < length {
				err = errUnfinished
			}
			return status, body, err
		}
	}
	if !bytes.HasSuffix(body, []byte("0\r\n\r\n")) {
		return 0, nil, errUnfinished
	}
	body, err = io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(body)))
	return status, body, err
}
