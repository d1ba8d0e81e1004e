// Package httpapi serves events and reads over HTTP, as api/openapi.yaml describes. Authentication is the server's job.
//
// net/http costs about as much for a small request as the rest of the node does. So usual requests, which are called plain,
// are served on the front threads, with no goroutine. There are three ways in:
//
//	Handler    any request, through net/http (handler.go)
//	Express    plain requests of HTTP/1.1, on a connection that it has taken over from net/http (express.go, session.go)
//	OpenPlain  plain requests of HTTP/2 (multiplexed.go)
//
// plain.go says what is plain. Any request that is in the least doubtful goes back to net/http, so the fast path needs only a
// small part of HTTP. A fuzz test compares the two parsers.
//
// All three ways hand the body to an exchange, which decodes it, calls the Go client and writes the reply's JSON (exchange.go,
// reply.go). So they give the same answers. journal/http-and-grpc.md has the measurements.
package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"example.com/velocity/api"
	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/server/account"
)

// The paths that the handler serves.
const (
	EventsPath  = "/v1/events"
	BatchPath   = "/v1/events/batch"
	CountsPath  = "/v1/counts"
	OpenAPIPath = "/v1/openapi.yaml"
)

// A Handler coordinates requests through a cluster.
type Handler struct {
	accountOf func(*http.Request) *account.Account
	express   *Express
}

// New returns a handler. Unless express is nil, it takes over each connection that has made a plain request.
func New(accountOf func(*http.Request) *account.Account, express *Express) Handler {
	return Handler{accountOf: accountOf, express: express}
}

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch route := routeOf(r.URL.Path); {
	case r.URL.Path == OpenAPIPath:
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(api.OpenAPI) // a caller who has gone needs no answer
	case route == noRoute:
		WriteError(w, http.StatusNotFound, "not_found", "no such path; see "+OpenAPIPath)
	case r.Method != http.MethodPost:
		w.Header().Set("Allow", http.MethodPost)
		WriteError(w, http.StatusMethodNotAllowed, "method_not_allowed", r.URL.Path+" takes POST")
	default:
		h.post(w, r, route)
	}
}

// post takes any content type, since curl labels JSON as a form unless told otherwise.
func (h Handler) post(w http.ResponseWriter, r *http.Request, route route) {
	payer, scratch, began := h.accountOf(r), newScratch(), time.Now()
	defer scratch.release()
	parameters, err := parseParameters(r.URL.RawQuery)
	if err == nil {
		parameters.stampAge, err = parseStampAge(r.Header.Get(stampAgeHeader))
	}
	if err == nil {
		err = readBody(&scratch.request, w, r, route.maxBody())
	}
	if err != nil {
		payer.Reject(err, route != countsRoute)
		body, status := appendMistake(nil, err)
		writeJSON(w, status, append(body, '\n'))
		return
	}
	if waited, did := r.Context().Value(waitedKey{}).(time.Duration); did {
		parameters.timeout = timeLeft(parameters.timeout, waited)
		parameters.stampAge.Duration += waited
	}
	parameters.repeated = r.Header.Get(account.RepeatedHeader) != ""
	size := sizeOf(r)
	paid, wide := size < 0 || size > maxPlainBody, mayNeedParts(payer, route, int64(scratch.request.Len()))
	if wide {
		if parts := partsOf(payer, scratch.request.Bytes()); parts != nil {
			serveParts(w, payer, parameters, parts, paid)
			return
		}
	}
	x, answered := newExchange(), make(chan struct{})
	payer.Client.Together(func() { x.start(payer, route, parameters, scratch.request.Bytes(), paid, func() { close(answered) }) })
	<-answered
	body, status, held := x.finish(scratch.body[:0])
	scratch.body = body
	writeJSON(w, status, body)
	held.End()
	if h.express != nil && isPlain(r) && !wide {
		h.express.takeOver(w, time.Since(began))
	}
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
	if errors.Is(err, client.ErrReadOnly) { // a proxy's own token
		return appendError(dst, "forbidden", "", err.Error()), http.StatusForbidden
	}
	mistake, ok := errors.AsType[*intake.Error](err)
	if !ok {
		return appendError(dst, "internal", "", err.Error()), http.StatusInternalServerError
	}
	switch mistake.Code {
	case intake.TooLarge:
		status = http.StatusRequestEntityTooLarge
	case unsupportedEncoding:
		status = http.StatusUnsupportedMediaType
	default:
		status = http.StatusBadRequest
	}
	return appendError(dst, string(mistake.Code), mistake.Field, mistake.Message), status
}

var jsonType = []string{"application/json"}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	writeJSONHead(w, status, len(body))
	_, _ = w.Write(body) // a caller who has gone needs no answer
}

func writeJSONHead(w http.ResponseWriter, status, size int) {
	header := w.Header()
	header["Content-Type"], header["Content-Length"] = jsonType, []string{strconv.Itoa(size)}
	w.WriteHeader(status)
}
