package httpapi_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func gzipped(t *testing.T, text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must.Get(io.WriteString(w, text))
	must.Succeed(t, w.Close())
	return packed.String()
}

func TestABodyIsReadAsItWasWrittenOrItsFaultIsNamed(t *testing.T) {
	const stored, batch = `"outcome":"stored"`, `{"events": [` + auth + `]}`
	cluster := new(apitest.Cluster).Client()
	handler := httpapi.New(func(*http.Request) *account.Account { return &account.Account{Client: cluster} }, nil)
	for name, c := range map[string]struct {
		path, encoding, body string
		status               int
		says                 string
	}{
		"a byte order mark":         {httpapi.EventsPath, "", "\uFEFF" + auth, 200, stored},
		"a batch with one":          {httpapi.BatchPath, "", "\uFEFF" + batch, 200, stored},
		"gzip":                      {httpapi.EventsPath, "gzip", gzipped(t, auth), 200, stored},
		"a batch in gzip":           {httpapi.BatchPath, "GZIP", gzipped(t, batch), 200, stored},
		"a charset as the encoding": {httpapi.EventsPath, "UTF-8", auth, 200, stored},
		"gzip without its checksum": {httpapi.EventsPath, "gzip", gzipped(t, auth)[:len(gzipped(t, auth))-8], 400, "isn't whole gzip"},
		"gzip only in name":         {httpapi.EventsPath, "gzip", auth, 400, "isn't whole gzip"},
		"gzip that isn't declared":  {httpapi.EventsPath, "", gzipped(t, auth), 400, "in UTF-8"},
		"gzip that unpacks too far": {httpapi.EventsPath, "gzip", gzipped(t, auth+strings.Repeat(" ", 10<<20)), 413, "over 64 KiB"},
		"another compression":       {httpapi.EventsPath, "br", auth, 415, "Content-Encoding is br"},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, c.path, strings.NewReader(c.body))
		r.Header.Set("Content-Encoding", c.encoding)
		handler.ServeHTTP(w, r)
		if w.Code != c.status || !strings.Contains(w.Body.String(), c.says) {
			t.Errorf("%s got %d %s, want %d and %q", name, w.Code, w.Body, c.status, c.says)
		}
	}
}
