package httpapi

import (
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/velocity/client"
)

// appendEventReply appends the reply to the event with the given id.
func appendEventReply(dst []byte, id string, r *client.Reply) []byte {
	dst = appendString(append(dst, `{"id":`...), id)
	dst = append(append(dst, `,"outcome":"`...), r.Outcome...)
	dst = strconv.AppendBool(append(dst, `","duplicate":`...), r.Duplicate)
	if !r.Time.IsZero() {
		dst = appendTime(append(dst, `,"time":`...), r.Time)
	}
	return appendFigures(append(dst, ','), r)
}

// appendQueryReply appends the reply to a read.
func appendQueryReply(dst []byte, r *client.Reply) []byte {
	return appendFigures(append(dst, '{'), r)
}

// appendError appends the body of a refusal. The field may be empty.
func appendError(dst []byte, code, field, message string) []byte {
	dst = appendString(append(dst, `{"error":{"code":`...), code)
	if field != "" {
		dst = appendString(append(dst, `,"field":`...), field)
	}
	return append(appendString(append(dst, `,"message":`...), message), "}}"...)
}

// appendComma separates the next item of a list or object from the one before, if there is one.
func appendComma(dst []byte) []byte {
	if last := dst[len(dst)-1]; last == '[' || last == '{' {
		return dst
	}
	return append(dst, ',')
}

// appendFigures ends a reply with what events and reads have in common.
func appendFigures(dst []byte, r *client.Reply) []byte {
	dst = appendTime(append(dst, `"as_of":`...), r.AsOf)
	dst = append(dst, `,"features":{`...)
	for i := range r.Features {
		dst = append(append(append(appendComma(dst), '"'), r.Features[i].Name...), '"') // no feature's name needs escaping
		dst = append(appendValue(dst, &r.Features[i]), '}')
	}
	dst = append(dst, '}')
	if len(r.Windows) > 0 {
		dst = appendWindows(dst, r.Windows)
	}
	if len(r.Warnings) > 0 {
		dst = append(dst, `,"warnings":[`...)
		for _, w := range r.Warnings {
			dst = appendString(append(appendComma(dst), `{"field":`...), w.Field)
			dst = append(appendString(append(dst, `,"message":`...), w.Message), '}')
		}
		dst = append(dst, ']')
	}
	return append(dst, '}')
}

func appendWindows(dst []byte, windows []client.WindowValue) []byte {
	dst = append(dst, `,"windows":{`...)
	for i := range windows {
		w := &windows[i]
		dst = appendValue(appendString(appendComma(dst), w.Name), &w.Feature)
		if !w.From.IsZero() {
			dst = appendTime(append(dst, `,"from":`...), w.From)
		}
		if !w.To.IsZero() {
			dst = appendTime(append(dst, `,"to":`...), w.To)
		}
		dst = append(dst, '}')
	}
	return append(dst, '}')
}

// appendValue follows a name, and leaves its object open.
func appendValue(dst []byte, f *client.Feature) []byte {
	dst = append(append(append(dst, `:{"status":"`...), f.Status...), '"')
	switch {
	case f.Status == client.Unavailable:
	case f.Empty:
		dst = append(dst, `,"value":null`...)
	default:
		dst = strconv.AppendInt(append(dst, `,"value":`...), f.Value, 10)
	}
	if !f.Since.IsZero() {
		dst = appendTime(append(dst, `,"since":`...), f.Since)
	}
	if f.Status != client.OK {
		dst = strconv.AppendInt(append(dst, `,"age_ms":`...), f.Age.Milliseconds(), 10)
		dst = appendString(append(dst, `,"reason":`...), string(f.Reason))
		if f.Reason == client.Backfilling {
			dst = strconv.AppendInt(append(dst, `,"progress":`...), int64(f.Progress), 10)
		}
	}
	return dst
}

func appendString(dst []byte, s string) []byte {
	dst, _ = jsontext.AppendQuote(dst, s) // it can only report bad UTF-8, which it has replaced
	return dst
}

func appendTime(dst []byte, t time.Time) []byte {
	// The standard library has a fast path for RFC 3339 without a fraction, and none for a fixed three digits.
	dst = t.UTC().AppendFormat(append(dst, '"'), time.RFC3339)
	ms := t.Nanosecond() / int(time.Millisecond)
	return append(dst[:len(dst)-1], '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10), 'Z', '"')
}
