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

	"example.com/velocity/client"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
)

// anonymous is every caller's name without TLS.
const anonymous = "anonymous"

var (
	errNeedsTLS        = errors.New("this node speaks only TLS: use https, or give the command --ca")
	errUnauthenticated = errors.New("the token is missing, unknown or revoked")
)

// identify says who is calling. Without TLS, whoever can connect is an admin; with it, so is every node of the cluster.
func (s *server) identify(c *connection, token string) security.Caller {
	switch {
	case s.Credentials == nil:
		return security.Caller{Name: anonymous, Role: security.Admin}
	case c.nodeName != "" && s.view.Load().NodeNamed(c.nodeName) != nil:
		return security.Caller{Name: c.nodeName, Role: security.Admin}
	}
	return s.Credentials.Caller(token)
}

func (s *server) grpcAuthorizer() func(token string, write bool) (*client.Client, error) {
	if s.Credentials == nil {
		return nil
	}
	return func(token string, write bool) (*client.Client, error) {
		switch caller := s.Credentials.Caller(token); {
		case caller.Role == security.Nobody:
			return nil, errUnauthenticated
		case write && !caller.Role.Includes(security.Record):
			return nil, grpcapi.ErrForbidden
		default:
			return s.accounts.of(caller.Name).Client, nil
		}
	}
}

type connectionKey struct{}

func withConnection(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

func (s *server) callerOf(r *http.Request) security.Caller {
	return s.identify(connectionOf(r), security.BearerToken(r.Header.Get("Authorization")))
}

// claims are what an HTTP request's headers say of where it comes from.
type claims struct {
	host            string
	fromAnotherSite bool
}

type refusal struct {
	status        int
	code, message string
}

// judge returns nil for a caller who has a role, unless a web page of another site has sent it.
func (s *server) judge(c *connection, caller security.Caller, role security.Role, claimed claims) *refusal {
	switch {
	case s.Credentials != nil && !c.secure:
		return &refusal{http.StatusBadRequest, "tls_required", errNeedsTLS.Error()}
	case role == security.Nobody:
	case claimed.fromAnotherSite:
		return &refusal{http.StatusForbidden, "cross_origin", "a web page from another origin may not call this node"}
	case s.Credentials == nil && !s.isOwnHost(claimed.host):
		return &refusal{http.StatusForbidden, "unknown_host", "this node doesn't go by that host name; add it to --allowed-hosts"}
	case caller.Role == security.Nobody:
		return &refusal{http.StatusUnauthorized, "unauthenticated", errUnauthenticated.Error()}
	case !caller.Role.Includes(role):
		return &refusal{http.StatusForbidden, "forbidden", fmt.Sprintf("this needs the role %s, and the token has %s", role, caller.Role)}
	}
	return nil
}

func (s *server) require(role security.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := s.callerOf(r)
		refused := s.judge(connectionOf(r), caller, role, claims{r.Host, isFromAnotherSite(r)})
		if refused == nil {
			if role == security.Nobody || s.claimPlace(w, r, caller) {
				next.ServeHTTP(w, r)
			}
			return
		}
		s.quiet.warn("refused a request", "from", r.RemoteAddr, "code", refused.code)
		if refused.status == http.StatusUnauthorized {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		httpapi.WriteError(w, refused.status, refused.code, refused.message)
	})
}

// claimPlace refuses a request whose token has too many connections, and then reports false.
func (s *server) claimPlace(w http.ResponseWriter, r *http.Request, caller security.Caller) bool {
	err := connectionOf(r).port.places.claim(connectionOf(r), caller.Name)
	if err != nil {
		s.refuseAsBusy(w, r, err.Error())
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
func (s *server) isOwnHost(hostPort string) bool {
	host := hostOf(hostPort)
	is := func(name string) bool { return strings.EqualFold(name, host) }
	return !strings.Contains(host, ".") || net.ParseIP(host) != nil || slices.ContainsFunc(s.AllowedHosts, is) ||
		slices.ContainsFunc(s.view.Load().Nodes, func(n cluster.Node) bool { return is(hostOf(n.Addr)) })
}

func hostOf(hostPort string) string { return (&url.URL{Host: hostPort}).Hostname() }
