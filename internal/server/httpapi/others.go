package httpapi

import (
	"bytes"
	"net/http"
)

// These give operators' routes the same limits and mistakes as callers'.

// ReadBody reads a whole body of up to limit bytes. Its error is an *intake.Error.
func ReadBody(r *http.Request, limit int64) ([]byte, error) {
	var body bytes.Buffer
	err := readBody(&body, nil, r, limit)
	return body.Bytes(), err
}

// WriteMistake answers with an *intake.Error.
func WriteMistake(w http.ResponseWriter, err error) {
	body, status := appendMistake(nil, err)
	writeJSON(w, status, append(body, '\n'))
}
