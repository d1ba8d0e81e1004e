package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
)

// anonymous is every caller's name without TLS.
const anonymous = "anonymous"

var (
	errNeedsTLS          = errors.New("this node speaks only TLS: use https, or give the command --ca")
	errUnauthenticated   = security.ErrUnauthenticated
	errAwaitsRevocations = errors.New("this node takes no token until the control shard's nodes have told it which are revoked")
)

// identify says who is calling. Without TLS, whoever can connect is an admin; with it, so is every node of the cluster.
func (e *entrance) identify(c *connection, token string) security.Caller {
	switch {
	case e.credentials == nil:
		return security.Caller{Name: anonymous, Role: security.Admin}
	case c.nodeName != "" && e.members().NodeNamed(c.nodeName) != nil:
		return security.Caller{Name: c.nodeName, Role: security.Admin}
	case e.mustWait(c):
		return security.Caller{}
	}
	return e.credentials.Caller(token)
}

// mustWait reports that a caller's token can't be judged yet, because the node doesn't know which tokens are revoked. A caller
// with a node's certificate may be joining, and needn't wait.
func (e *entrance) mustWait(c *connection) bool {
	return e.awaitsRevocations.Load() && c.nodeName == ""
}

func (e *entrance) lacksTLS(c *connection) bool { return e.credentials != nil && !c.secure }

type connectionKey struct{}

func withConnection(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

func (e *entrance) callerOf(r *http.Request) security.Caller {
	c, token := connectionOf(r), security.BearerToken(r.Header.Get("Authorization"))
	if e.mustWait(c) && admin.IsStatusOrInit(r.URL.Path) { // status shows why the node waits, and init founds a new cluster
		return e.credentials.Caller(token)
	}
	return e.identify(c, token)
}

// An origin is what an HTTP request's headers say of where it comes from.
type origin struct {
	host            string
	fromAnotherSite bool
}

type refusal struct {
	status        int
	code, message string
}

// judge returns why a request is refused, or nil if its caller has the role and no web page of another site has sent it. The
// role Nobody admits everyone.
func (e *entrance) judge(c *connection, caller security.Caller, role security.Role, from origin) *refusal {
	switch {
	case e.lacksTLS(c):
		return &refusal{http.StatusBadRequest, "tls_required", errNeedsTLS.Error()}
	case role == security.Nobody:
	case from.fromAnotherSite:
		return &refusal{http.StatusForbidden, "cross_origin", "a web page from another origin may not call this node"}
	case !e.isOwnHost(from.host):
		return &refusal{http.StatusForbidden, "unknown_host", "this node doesn't go by that host name; add it to --allowed-hosts"}
	case caller.Role == security.Nobody && e.mustWait(c):
		return &refusal{http.StatusServiceUnavailable, "unavailable", errAwaitsRevocations.Error()}
	case caller.Role == security.Nobody:
		return &refusal{http.StatusUnauthorized, "unauthenticated", errUnauthenticated.Error()}
	case !caller.Role.Includes(role):
		return &refusal{http.StatusForbidden, "forbidden", fmt.Sprintf("this needs the role %s, and the token has %s", role, caller.Role)}
	}
	return nil
}

func (e *entrance) require(role security.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := e.callerOf(r)
		refused := e.judge(connectionOf(r), caller, role, origin{r.Host, isFromAnotherSite(r)})
		if refused == nil {
			if role == security.Nobody || e.chargePlace(w, r, caller) {
				next.ServeHTTP(w, r)
			}
			return
		}
		e.quiet.warn("refused a request", "from", r.RemoteAddr, "code", refused.code)
		if refused.status == http.StatusUnauthorized {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		httpapi.WriteError(w, refused.status, refused.code, refused.message)
	})
}

// chargePlace refuses a request whose token has too many connections, and then reports false.
func (e *entrance) chargePlace(w http.ResponseWriter, r *http.Request, caller security.Caller) bool {
	err := connectionOf(r).port.places.charge(connectionOf(r), caller.Name)
	if err != nil {
		e.refuseAsBusy(w, r, err)
	}
	return err == nil
}

// isFromAnotherSite reads the headers that browsers add and pages can't change. Unlike the usual check
// against forged requests it covers GET too, since an export or a profile is work even when its reply goes unread.
func isFromAnotherSite(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return false
	}
	parsed, err := url.Parse(origin)
	return err != nil || parsed.Host != r.Host
}

// isOwnHost defeats DNS rebinding, in which a page's own domain is made to resolve to this node.
// Nobody can register an address or a name without a dot. Under TLS the certificate does this job.
func (e *entrance) isOwnHost(hostPort string) bool {
	if e.credentials != nil {
		return true
	}
	host := hostOf(hostPort)
	is := func(name string) bool { return strings.EqualFold(name, host) }
	return !strings.Contains(host, ".") || net.ParseIP(host) != nil || slices.ContainsFunc(e.allowedHosts, is) ||
		slices.ContainsFunc(e.members().Nodes, func(n cluster.Node) bool { return is(hostOf(n.Addr)) })
}

func hostOf(hostPort string) string { return (&url.URL{Host: hostPort}).Hostname() }
