package server

import (
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/transfer"
)

// A caller can put an identifier anywhere in a request by mistake. So the log gets only what a route is known to take.

const (
	profilesPath = "/debug/pprof/"
	unknownRoute = "(unknown)"
)

var (
	loggedMethods = []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}
	// These options are logged on any route, if their values fit.
	loggedOptions = []string{"shard", "count", "sample", "yes", "standby", "onward"}
	optionValue   = regexp.MustCompile(`^(\d{1,5}|true|false|control|auto)$`)
	// These only on a change of a node, since a feature file may have fields with such names.
	nodeOptions = []string{"name", "addr", "zone", "with"}
)

// logAction logs who asked a handler for what.
func (s *server) logAction(handler http.Handler, r *http.Request) {
	caller, route, method := s.callerOf(r).Name, routeOf(handler, r), "OTHER"
	if slices.Contains(loggedMethods, r.Method) {
		method = r.Method
	}
	about := []any{"caller", caller, "from", r.RemoteAddr, "method", method, "url", withOptions(route, r.URL.Query())}
	mayBeNode := s.Credentials == nil || connectionOf(r).nodeName != ""
	switch {
	case admin.OnlyLooks(route), admin.IsStep(route) && mayBeNode:
		s.Log.Debug("admin action", about...)
	case admin.IsStep(route), admin.IsPolled(route), strings.HasPrefix(route, transfer.Prefix): // an import is hundreds of requests a second
		s.quiet.logOnce(strings.Join([]string{caller, hostOf(r.RemoteAddr), method, route}, " "), slog.LevelInfo, "admin action",
			append(about, "repeats_unlogged_for", quietPeriod)...)
	default:
		s.Log.Info("admin action", about...)
	}
}

// routeOf returns a request's path, if that is one which the handler serves. A part that the caller chose is left as its {name}.
func routeOf(handler http.Handler, r *http.Request) string {
	path, pattern := r.URL.Path, r.Pattern
	if mux, ok := handler.(interface {
		Handler(*http.Request) (http.Handler, string)
	}); ok {
		_, pattern = mux.Handler(r)
	}
	profile, isProfile := strings.CutPrefix(path, profilesPath)
	if slices.Contains(strings.Fields(pattern), path) || admin.ChangesNode(path) || isProfile && pprof.Lookup(profile) != nil {
		return path
	} else if _, route, _ := strings.Cut(pattern, "/"); strings.Contains(route, "{") {
		return "/" + route
	}
	return unknownRoute
}

func withOptions(route string, query url.Values) string {
	logged := url.Values{}
	for name, values := range query {
		for _, value := range values {
			if slices.Contains(loggedOptions, name) && optionValue.MatchString(value) || admin.ChangesNode(route) && slices.Contains(nodeOptions, name) {
				logged.Add(name, value)
			}
		}
	}
	return strings.TrimSuffix(route+"?"+logged.Encode(), "?")
}
