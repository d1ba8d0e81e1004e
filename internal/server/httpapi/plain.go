package httpapi

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"example.com/velocity/internal/server/account"
)

// A plain request is the only kind that Express serves: an HTTP/1.1 POST to one of the routes, with a small head,
// a small body of a stated length, and none of the headers that ask for more than that.
const (
	maxPlainHead = 4 << 10
	maxPlainBody = 16 << 10 // a larger batch would hold up a round, and hardly feels what net/http costs
)

// specialHeaders change how a request is framed or answered, or show that a browser sent it.
var specialHeaders = []string{"Transfer-Encoding", "Trailer", "Expect", "Origin", "Sec-Fetch-Site"}

// isPlain judges a request that net/http has read, and so guesses at the next on its connection.
func isPlain(r *http.Request) bool {
	return r.Proto == "HTTP/1.1" && !r.Close && r.TransferEncoding == nil && r.ContentLength > 0 && r.ContentLength <= maxPlainBody &&
		!isCompressed(r) && !slices.ContainsFunc(specialHeaders, func(name string) bool { return r.Header[name] != nil })
}

// A head is what matters of a plain request before its body. Its text is part of the input.
type head struct {
	route                      route
	query, host, authorization []byte
	stampAge                   []byte
	repeated                   bool
	size, bodySize             int
	lengthLine                 int // where Content-Length begins
}

type verdict uint8

const (
	plain verdict = iota
	unfinished
	other // which says nothing of whether it is valid
)

// parse reads the head that input starts with. It leaves whatever is in the least doubtful to net/http.
func (h *head) parse(input []byte) verdict {
	*h = head{}
	window := input[:min(len(input), maxPlainHead)]
	for {
		end := bytes.IndexByte(window[h.size:], '\n')
		if end < 0 && len(window) < maxPlainHead {
			return unfinished
		}
		if end < 1 || window[h.size+end-1] != '\r' {
			return other
		}
		line, first := window[h.size:h.size+end-1], h.size == 0
		if h.bodySize == 0 {
			h.lengthLine = h.size
		}
		h.size += end + 1
		switch {
		case len(line) == 0 && h.host != nil && h.bodySize > 0:
			return plain
		case first && !h.parseRequestLine(line), !first && !h.parseHeader(line):
			return other
		}
	}
}

func (h *head) parseRequestLine(line []byte) (ok bool) {
	target, isPost := bytes.CutPrefix(line, []byte("POST "))
	target, isCurrent := bytes.CutSuffix(target, []byte(" HTTP/1.1"))
	path, query, _ := bytes.Cut(target, []byte("?"))
	h.route, h.query = routeOf(path), query
	return isPost && isCurrent && h.route != noRoute && all(query, isVisible)
}

func (h *head) parseHeader(line []byte) (ok bool) {
	name, value, found := bytes.Cut(line, []byte(":"))
	if !found || len(name) == 0 || !all(name, isToken) || !all(value, isPrintable) {
		return false
	}
	switch value = bytes.TrimSpace(value); {
	case is(name, "Host"):
		return setOnce(&h.host, value)
	case is(name, "Authorization"):
		return setOnce(&h.authorization, value)
	case is(name, stampAgeHeader):
		return setOnce(&h.stampAge, value)
	case is(name, account.RepeatedHeader):
		h.repeated = len(value) > 0
	case is(name, "Connection"):
		return is(value, "keep-alive") || is(value, "Upgrade, HTTP2-Settings") // Java offers that each time, and no offer is taken
	case is(name, "Content-Length"):
		size, err := strconv.ParseUint(string(value), 10, 16)
		ok, h.bodySize = h.bodySize == 0 && err == nil && size > 0 && size <= maxPlainBody, int(size)
		return ok
	}
	return !isSpecial(name, value)
}

func isSpecial[T string | []byte](name, value T) bool {
	return isOneOf(name, specialHeaders) || is(name, contentEncoding) && isOneOf(value, compressions)
}

func isOneOf[T string | []byte](text T, words []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return is(text, word) })
}

func setOnce(field *[]byte, value []byte) (ok bool) {
	ok, *field = *field == nil && len(value) > 0, value
	return ok
}

func is[T string | []byte](text T, want string) bool {
	return len(text) == len(want) && strings.EqualFold(string(text), want)
}

func all(text []byte, fits func(byte) bool) bool {
	for _, c := range text {
		if !fits(c) {
			return false
		}
	}
	return true
}

func isToken(c byte) bool     { return httpguts.IsTokenRune(rune(c)) }
func isVisible(c byte) bool   { return c > ' ' && c <= '~' }
func isPrintable(c byte) bool { return c >= ' ' && c <= '~' }
