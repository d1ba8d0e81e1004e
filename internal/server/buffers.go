package server

import (
	"net/http"

	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
)

// newBuffers returns the memory for callers' requests in progress, out of a node's bound.
func newBuffers(memory int64, hasTokens bool) *quota.Quota {
	return quota.New(max(memory/8, 32<<20), hasTokens)
}

// buffered has a large request wait, unread, until its caller has memory for it.
func (e *entrance) buffered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		paid, held := httpapi.AwaitMemory(e.accountOf(r), r)
		if paid == nil {
			e.refuseAsBusy(w, r, httpapi.ErrNoMemory)
			return
		}
		defer held.End()
		next.ServeHTTP(w, paid)
	})
}

func (e *entrance) refuseAsBusy(w http.ResponseWriter, r *http.Request, why error) {
	e.noteBusy(connectionOf(r), e.callerOf(r), why)
	w.Header().Set("Connection", "close") // which HTTP/2 leaves out, so the other requests on its connection go on
	httpapi.WriteError(w, http.StatusServiceUnavailable, "overloaded", why.Error())
}

func (e *entrance) noteBusy(c *connection, caller security.Caller, why error) {
	e.quiet.warn("a caller is at its limit", "caller", caller.Name, "from", c.RemoteAddr().String(), "error", why)
}
