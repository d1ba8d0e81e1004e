package httpapi_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
)

const auth = `{"id": "a", "type": "auth", "fields": {"card": "c"}}`

// serve hides the body's length, as a chunked request does.
func serve(cluster *apitest.Cluster, method, target, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	httpapi.New(func(*http.Request) *account.Account { return &account.Account{Client: cluster.Client()} }, nil).ServeHTTP(w, httptest.NewRequest(method, target, io.MultiReader(strings.NewReader(body))))
	return w
}

func TestEveryShapeOfReply(t *testing.T) {
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		call.Outcome, call.Duplicate = answer.Unknown, true
		call.Values.Set(0, answer.Value{Status: answer.OK, Empty: true})
		call.Values.Set(1, answer.Value{Status: answer.Stale, Value: -7, Age: 1001 * time.Microsecond, Reason: answer.NoMajority})
		call.Values.Set(2, answer.Value{Status: answer.Unavailable, Age: time.Second, Reason: answer.Timeout})
		call.Done()
	}}
	w := serve(cluster, http.MethodPost, "/v1/events", `{"id": "\"é\n", "type": "auth", "time": "`+time.Now().Format(time.RFC3339)+`", "fields": {"card": "c", "amount": true}}`)
	got := regexp.MustCompile(`"time":"[\d-]{10}T[\d:]{8}\.\d{3}Z"`).ReplaceAllString(w.Body.String(), "TIME")
	want := `{"id":"\"é\n","outcome":"unknown","duplicate":true,TIME,"as_of":"2027-01-05T10:00:00.005Z","features":{` +
		`"card_auths_1m":{"status":"ok","value":null},` +
		`"card_auths_1h":{"status":"stale","value":-7,"age_ms":2,"reason":"no_majority"},` +
		`"card_auths_30d":{"status":"unavailable","age_ms":1000,"reason":"timeout"},` +
		`"card_spend_24h":{"status":"unavailable","age_ms":0,"reason":"invalid_field"}},` +
		`"warnings":[{"field":"amount","message":"amount must be a whole number that fits in 64 bits, so it was left out"}]}` + "\n"
	if w.Code != http.StatusServiceUnavailable || got != want || w.Header().Get("Content-Type") != "application/json" {
		t.Errorf("got %d %s\nwant 503 %s", w.Code, got, want)
	}
}

func TestParametersReachTheCoordinator(t *testing.T) {
	for _, c := range []struct {
		target, body string
		strict       bool
		timeout      time.Duration
	}{
		{"/v1/events?strict=true&timeout%5Fms=2%30", auth, true, 20 * time.Millisecond},
		{"/v1/events", auth, false, time.Second},
		{"/v1/counts?strict=false&timeout_ms=99999999", `{}`, false, time.Minute},
		{"/v1/events/batch?strict=1&timeout_ms=1", `{"events": [` + auth + `]}`, true, time.Millisecond},
	} {
		var strict bool
		var timeout time.Duration
		serve(&apitest.Cluster{Answer: func(call *coordinator.Call) {
			strict, timeout = call.Strict, call.Timeout
			call.Done()
		}}, http.MethodPost, c.target, c.body)
		if strict != c.strict || timeout >= c.timeout || timeout < c.timeout*9/10 {
			t.Errorf("%s: strict %v, timeout %v", c.target, strict, timeout)
		}
	}
}

func TestMistakesReachNoCoordinator(t *testing.T) {
	cluster := &apitest.Cluster{Answer: func(call *coordinator.Call) {
		t.Error("a mistake was submitted")
		call.Done()
	}}
	for _, c := range []struct {
		method, target, body string
		status               int
		code, names          string
	}{
		{"GET", "/v1/events", "", 405, "method_not_allowed", "POST"},
		{"POST", "/v1/event", auth, 404, "not_found", "path"},
		{"POST", "/v1/events?stict=true", auth, 400, "invalid_parameter", "stict"},
		{"POST", "/v1/events?strict=maybe", auth, 400, "invalid_parameter", "strict"},
		{"POST", "/v1/counts?timeout_ms=0", `{}`, 400, "invalid_parameter", "timeout_ms"},
		{"POST", "/v1/counts?timeout_ms=%zz", `{}`, 400, "invalid_parameter", "timeout_ms"},
		{"POST", "/v1/counts", auth, 400, "invalid_request", "id"},
		{"POST", "/v1/events", auth[1:], 400, "invalid_json", "JSON"},
		{"POST", "/v1/events", auth + strings.Repeat(" ", 64<<10), 413, "too_large", "64 KiB"},
		{"POST", "/v1/events/batch", `{"events": [` + auth + `,]}`, 400, "invalid_json", "JSON"},
		{"POST", "/v1/events/batch", `{"events": [` + strings.Repeat(auth+",", 1000) + auth + `]}`, 413, "too_large", "1000"},
		{"POST", "/v1/events/batch", strings.Repeat(" ", 1<<20+1), 413, "too_large", "1024 KiB"},
	} {
		w := serve(cluster, c.method, c.target, c.body)
		var got struct {
			Error struct{ Code, Message string }
		}
		err := json.Unmarshal(w.Body.Bytes(), &got)
		if err != nil || w.Code != c.status || got.Error.Code != c.code || !strings.Contains(got.Error.Message, c.names) {
			t.Errorf("%s %s: got %d %s", c.method, c.target, w.Code, w.Body)
		}
	}
}

func TestABodyAtTheLimitIsTaken(t *testing.T) {
	w := serve(new(apitest.Cluster), http.MethodPost, "/v1/events", auth+strings.Repeat(" ", 64<<10-len(auth)))
	if w.Code != http.StatusOK {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

func TestBatchAnswersEachEventOnItsOwn(t *testing.T) {
	other := strings.Replace(auth, `"a"`, `"b"`, 1)
	for events, want := range map[string]struct {
		status  int
		results string
	}{
		"":                                     {200, ""},
		auth + "," + other:                     {200, "a:stored b:stored"},
		auth + `, {"id": 1}, 7, ` + other:      {207, "a:stored :invalid_id :invalid_json b:stored"},
		"{" + strings.Repeat(" ", 1<<16) + "}": {207, ":too_large"},
	} {
		w := serve(new(apitest.Cluster), http.MethodPost, "/v1/events/batch", `{"events": [`+events+`]}`)
		var reply struct {
			Results []struct {
				ID, Outcome string
				Error       struct{ Code string }
			}
		}
		err := json.Unmarshal(w.Body.Bytes(), &reply)
		var got []string
		for _, r := range reply.Results {
			got = append(got, r.ID+":"+r.Outcome+r.Error.Code)
		}
		if err != nil || w.Code != want.status || strings.Join(got, " ") != want.results {
			t.Errorf("got %d %q, %v; want %v", w.Code, got, err, want)
		}
	}
}

func TestOpenAPIDescribesEveryCall(t *testing.T) {
	var description struct{ Paths map[string]map[string]any }
	err := yaml.Unmarshal(serve(new(apitest.Cluster), http.MethodGet, httpapi.OpenAPIPath, "").Body.Bytes(), &description)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{httpapi.EventsPath, httpapi.BatchPath, httpapi.CountsPath} {
		if description.Paths[path]["post"] == nil {
			t.Errorf("POST %s is missing", path)
		}
	}
}
