package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnErasureTakesAllThatItIsAskedToOrNothing(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	for body, want := range map[string]struct {
		status      int
		code, field string
	}{
		`{"fields": {"card": "a", "card": "b"}}`:                                 {400, "invalid_request", "card"},
		`{"fields": {"card": "a"}, "fields": {"card": "b"}}`:                     {400, "invalid_request", "fields"},
		`{"fields": {"card": "a"}, "Fields": {"card": "b"}}`:                     {400, "invalid_request", "Fields"},
		`{"fields": {"card": "a"}} {"fields": {"card": "b"}}`:                    {400, "invalid_json", ""},
		`{"fields": {"card": "a\udc80"}}`:                                        {400, "invalid_request", "card"},
		`{"fields": {"card": "a", "crad": "b"}}`:                                 {400, "unknown_field", "crad"},
		`{"fields": {"card": "a"}, "every_field": true, "every_field": false}`:   {400, "invalid_request", "every_field"},
		`{"fields": {"card": "a"}}` + strings.Repeat(" ", 64<<10) + `"card":"b"`: {413, "too_large", ""},
	} {
		for _, path := range []string{"/v1/admin/erase", "/v1/admin/erase/preview", "/v1/explain"} {
			sent := body
			if path == "/v1/explain" {
				sent = `{"feature": "card_auths_1h", ` + body[1:]
			}
			response, err := c.Admin.Call(devtest.Context(t), c.Nodes[0].Addr, http.MethodPost, path, strings.NewReader(sent))
			must.Succeed(t, err)
			var reply struct{ Error struct{ Code, Field string } }
			must.Succeed(t, json.NewDecoder(response.Body).Decode(&reply))
			must.Succeed(t, response.Body.Close())
			if response.StatusCode != want.status || reply.Error.Code != want.code || reply.Error.Field != want.field {
				t.Errorf("%s with %.80s gave %s and %+v, want %+v", path, sent, response.Status, reply, want)
			}
		}
	}
	expectOutput(t, c, "erase", 0, "0 stored")
	call(t, c, c.Nodes[0], http.MethodPost, "/v1/explain",
		`{"feature": "card_auths_1h", "fields": {"card": "a", "device": null}, "limit": null, "cursor": null}`)
}

func TestCommandsTakeAKeyByteForByte(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	const latin1, mended = "m\xfcller<\\", "m\ufffdller<\\"
	for i, card := range []string{latin1, latin1, mended} {
		sendEvent(t, c, "abc"[i:i+1], "auth", time.Now(), `"card": "`+card+`\"`)
	}
	expectFigures(t, c, map[string]int64{"card_auths_1h card=" + latin1: 2, "card_auths_1h card=" + mended: 1})
	expectOutput(t, c, "erase --yes card="+latin1, 0)
	expectFigures(t, c, map[string]int64{"card_auths_1h card=" + latin1: 0, "card_auths_1h card=" + mended: 1})
}
