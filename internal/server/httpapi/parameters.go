package httpapi

import (
	"net/url"
	"strconv"
	"strings"
	"time"

	"example.com/velocity/internal/coordinator/intake"
)

// parameters are those of a request's URL.
type parameters struct {
	strict  bool
	timeout time.Duration
	waited  time.Duration // not in the URL: how much of the timeout the request spent in its socket

	// These come from headers.
	stampAge stampAge
	repeated bool // see account.RepeatedHeader
}

// parseParameters refuses a name that it doesn't know, since a mistyped "strict" would silently weaken the answer.
func parseParameters(query string) (p parameters, err error) {
	for parameter := range strings.SplitSeq(query, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		name, value = unescape(name), unescape(value)
		switch name {
		case "":
		case "strict":
			strict, err := strconv.ParseBool(value)
			if err != nil {
				return p, intake.Errorf(intake.InvalidParameter, name, "strict must be true or false")
			}
			p.strict = strict
		case "timeout_ms":
			millis, err := strconv.ParseUint(value, 10, 32)
			if err != nil || millis == 0 {
				return p, intake.Errorf(intake.InvalidParameter, name, "timeout_ms must be a whole number of milliseconds, 1 or more")
			}
			p.timeout = time.Duration(millis) * time.Millisecond
		default:
			return p, intake.Errorf(intake.InvalidParameter, name, "unknown parameter %q; the parameters are strict and timeout_ms",
				intake.Clip(name))
		}
	}
	return p, nil
}

// stampAgeHeader says how long ago the request's stamps were taken. It is a header because release 0.6 refuses any new key or parameter.
const stampAgeHeader = "Stamp-Age-Ms"

type stampAge struct {
	time.Duration
	given bool
	// queuedFor is the longest that a pipelined request can have waited behind others.
	queuedFor time.Duration
}

// parseStampAge reads that header, which may be missing.
func parseStampAge[T string | []byte](value T) (stampAge, error) {
	if len(value) == 0 {
		return stampAge{}, nil
	}
	millis, err := strconv.ParseUint(string(value), 10, 32)
	if err != nil {
		return stampAge{}, intake.Errorf(intake.InvalidParameter, stampAgeHeader, "%s must be a whole number of milliseconds", stampAgeHeader)
	}
	return stampAge{Duration: time.Duration(millis) * time.Millisecond, given: true}, nil
}

// unescape leaves a bad escape as it is, which no parameter takes.
func unescape(text string) string {
	if plain, err := url.QueryUnescape(text); err == nil {
		return plain
	}
	return text
}
