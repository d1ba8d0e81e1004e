package httpapi

import "bytes"

// A lastHead is the last plain head of a connection. Most callers repeat it in every request, apart from the body's length,
// and comparing is quicker than parsing. The zero value matches nothing.
type lastHead struct {
	text     []byte // without the digits of the length
	digitsAt int
	route    route
}

// set takes the input from which h was parsed.
func (l *lastHead) set(input []byte, h *head) {
	l.route, l.digitsAt = h.route, h.lengthLine+bytes.IndexAny(input[h.lengthLine:], digits)
	l.text = append(append(l.text[:0], input[:l.digitsAt]...), bytes.TrimLeft(input[l.digitsAt:h.size], digits)...)
}

const digits = "0123456789"

// match reports whether input starts with the same head, and a length that is plain. It then gives only the route and the sizes.
func (l *lastHead) match(input []byte) (h head, ok bool) {
	window := input[:min(len(input), maxPlainHead)]
	rest, ok := bytes.CutPrefix(window, l.text[:l.digitsAt])
	if !ok || len(l.text) == 0 {
		return h, false
	}
	for ; len(rest) > 0 && rest[0] >= '0' && rest[0] <= '9' && h.bodySize <= maxPlainBody; rest = rest[1:] {
		h.bodySize = 10*h.bodySize + int(rest[0]-'0')
	}
	rest, ok = bytes.CutPrefix(rest, l.text[l.digitsAt:])
	h.route, h.size = l.route, len(window)-len(rest)
	return h, ok && h.bodySize > 0 && h.bodySize <= maxPlainBody
}
