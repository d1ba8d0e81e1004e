// Package httpapi serves events and reads over HTTP, as api/openapi.yaml describes. Authentication is the server's job.
package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"example.com/velocity/api"
	"example.com/velocity/client"
	"example.com/velocity/internal/request/intake"
)

// The paths that the handler serves.
const (
	EventsPath  = "/v1/events"
	BatchPath   = "/v1/events/batch"
	CountsPath  = "/v1/counts"
	OpenAPIPath = "/v1/openapi.yaml"
)

type handler struct {
	cluster *client.Client
}

// New returns a handler that coordinates requests through cluster.
func New(cluster *client.Client) http.Handler { return handler{cluster} }

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case EventsPath:
		h.post(w, r, maxBody, (*exchange).record)
	case CountsPath:
		h.post(w, r, maxBody, (*exchange).read)
	case BatchPath:
		h.post(w, r, maxBatchBody, (*exchange).recordBatch)
	case OpenAPIPath:
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(api.OpenAPI) // a caller who has gone needs no answer
	default:
		WriteError(w, http.StatusNotFound, "not_found", "no such path; see "+OpenAPIPath)
	}
}

// post takes any content type, since curl labels JSON as a form unless told otherwise.
func (h handler) post(w http.ResponseWriter, r *http.Request, limit int64, serve func(*exchange, *client.Client) (int, error)) {
	if r.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		WriteError(w, http.StatusMethodNotAllowed, "method_not_allowed", r.URL.Path+" takes POST")
		return
	}
	x := newExchange()
	defer x.release()
	var status int
	err := x.receive(w, r, limit)
	if err == nil {
		status, err = serve(x, h.cluster)
	}
	if err != nil {
		x.reply, status = appendMistake(x.reply, err)
	}
	x.reply = append(x.reply, '\n')
	writeJSON(w, status, x.reply)
}

// WriteError answers in the form of every other error.
func WriteError(w http.ResponseWriter, status int, code, message string) {
	writeJSON(w, status, append(appendError(nil, code, "", message), '\n'))
}

// WriteValue answers with any value as JSON. It is for the paths that aren't hot.
func WriteValue(w http.ResponseWriter, value any) {
	w.Header()["Content-Type"] = jsonType
	_ = json.NewEncoder(w).Encode(value) // a caller who has gone needs no answer
}

// appendMistake appends the body for a request that was turned down, and returns its status.
func appendMistake(dst []byte, err error) (body []byte, status int) {
	mistake, ok := errors.AsType[*intake.Error](err)
	if !ok {
		return appendError(dst, "internal", "", err.Error()), http.StatusInternalServerError
	}
	status = http.StatusBadRequest
	if mistake.Code == intake.TooLarge {
		status = http.StatusRequestEntityTooLarge
	}
	return appendError(dst, string(mistake.Code), mistake.Field, mistake.Message), status
}

var jsonType = []string{"application/json"}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	header := w.Header()
	header["Content-Type"], header["Content-Length"] = jsonType, []string{strconv.Itoa(len(body))}
	w.WriteHeader(status)
	_, _ = w.Write(body) // a caller who has gone needs no answer
}
