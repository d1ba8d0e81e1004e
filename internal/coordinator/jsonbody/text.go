package jsonbody

import (
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/velocity/internal/coordinator/intake"
)

// stringField returns the field for a JSON string.
func stringField(name, raw string) intake.Field {
	switch text, ok := unquote(raw); {
	case !ok:
		return intake.Garbled(name)
	case len(text) < len(raw)-len(`""`) && !utf8.ValidString(text): // every escape is longer than its text
		return intake.OnceMended(name, text)
	default:
		return intake.Text(name, text)
	}
}

// unquote returns the text of a JSON string. Mending it would make different keys one, so bytes that aren't UTF-8 stay as they are.
// An escape of half a surrogate pair stands for no text at all. A string with one isn't ok, and comes back with its escapes.
func unquote(raw string) (_ string, ok bool) {
	written := raw[1 : len(raw)-1]
	if !strings.Contains(written, `\`) {
		return written, true
	}
	text := make([]byte, 0, len(written))
	for rest := written; rest != ""; {
		// The library replaces stray bytes, so it gets only the stretches of ASCII, in which every escape lies.
		ascii := 0
		for ascii < len(rest) && rest[ascii] < utf8.RuneSelf {
			ascii++
		}
		if ascii == 0 {
			text, rest = append(text, rest[0]), rest[1:]
			continue
		}
		var err error
		if text, err = jsontext.AppendUnquote(text, `"`+rest[:ascii]+`"`); err != nil {
			return written, false
		}
		rest = rest[ascii:]
	}
	return string(text), true
}
