package httpapi_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/apitest"
)

func TestMostOfALargeRequestStaysUnreadUntilItCanBeCharged(t *testing.T) {
	r := newRig(t, new(apitest.Cluster), time.Minute)
	c := r.connect(t)
	c.send(post("/v1/events", "", auth+strings.Repeat(" ", 60_000)))
	c.expect(http.StatusOK, "stored")
	if read := r.returned.Load(); read == 0 || read > 20<<10 {
		t.Errorf("a front thread read %d bytes of it", read)
	}
}
