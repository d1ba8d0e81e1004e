package h2

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/velocity/internal/platform/prefetch"
)

// maxHead bounds a request's headers as HTTP/2 counts them. It leaves a handler room to word the refusal of those over 16 KiB.
const maxHead = 20 << 10

// A Field is one header, with its name in lower case.
type Field = hpack.HeaderField

// A Head is what comes before a request's body.
type Head struct {
	Method, Authority, Path string
	Fields                  []Field
	ContentLength           int64 // -1 if it isn't stated
	Ended                   bool  // there is no body
}

// Get returns the first value of a header.
func (h *Head) Get(name string) string {
	for i := range h.Fields {
		if h.Fields[i].Name == name {
			return h.Fields[i].Value
		}
	}
	return ""
}

// addTo lists the memory that opening a request reads.
func (h *Head) addTo(f *prefetch.Footprint) {
	f.Add(h.Fields, h.Path)
	for _, field := range h.Fields {
		f.Add(field.Name, field.Value)
	}
}

// A headReader decodes a connection's blocks of headers, each of which may refer to those before it.
type headReader struct {
	decoder          *hpack.Decoder
	head             Head
	scheme           string
	encoded, decoded int
	malformed        bool
	unfinished       bool
	// block is what head was decoded from, if that only refers to HPACK's tables. It has then left them as they were,
	// so the same block next gives the same head.
	block []byte
	room  [24]byte // for that
}

func (r *headReader) init() { r.decoder = hpack.NewDecoder(headerTable, r.add) }

// read takes the next fragment of a block. The head is whole after the last.
func (r *headReader) read(fragment []byte, last bool) error {
	first := !r.unfinished
	if first && last && r.repeatable() && bytes.Equal(fragment, r.block) {
		return nil
	}
	if first {
		*r = headReader{decoder: r.decoder, head: Head{Fields: r.head.Fields[:0], ContentLength: -1, Ended: r.head.Ended}}
	}
	if first && last && len(fragment) <= len(r.room) && onlyRefers(fragment) {
		r.block = append(r.room[:0], fragment...)
	}
	return r.decode(fragment, last)
}

func (r *headReader) repeatable() bool { return len(r.block) > 0 }

// onlyRefers reports that each field of a block is an index of one byte. Those have the top bit set, which the last byte of a
// longer index has not.
func onlyRefers(block []byte) bool {
	return !slices.ContainsFunc(block, func(b byte) bool { return b < indexedField })
}

func (r *headReader) decode(fragment []byte, last bool) error {
	r.unfinished = !last
	r.encoded += frameHeader + len(fragment)
	if r.encoded > 4*maxHead {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	_, err := r.decoder.Write(fragment)
	if err == nil && last {
		err = r.decoder.Close()
	}
	if err != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	return nil
}

func (r *headReader) add(f Field) {
	r.decoded += int(f.Size())
	r.malformed = r.malformed || r.decoded > maxHead || !httpguts.ValidHeaderFieldValue(f.Value) || !r.set(f)
}

func (r *headReader) set(f Field) (ok bool) {
	h := &r.head
	switch f.Name {
	case ":method":
		return r.setPseudo(&h.Method, f.Value)
	case ":authority":
		return r.setPseudo(&h.Authority, f.Value)
	case ":path":
		return r.setPseudo(&h.Path, f.Value)
	case ":scheme":
		return r.setPseudo(&r.scheme, f.Value)
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return false
	case "te":
		if !strings.EqualFold(f.Value, "trailers") {
			return false
		}
	case "host":
		if h.Authority == "" {
			h.Authority = f.Value
		}
	case "content-length":
		size, err := strconv.ParseUint(f.Value, 10, 63)
		if err != nil || h.ContentLength >= 0 {
			return false
		}
		h.ContentLength = int64(size)
	}
	h.Fields = append(h.Fields, f)
	return httpguts.ValidHeaderFieldName(f.Name) && strings.ToLower(f.Name) == f.Name
}

// valid doesn't judge the authority. gRPC callers may put any name there, as Envoy does with its own for the cluster.
func (r *headReader) valid() bool {
	return !r.malformed && r.head.Method != "" && r.scheme != "" && r.head.Path != ""
}

// setPseudo takes one of the fields that come once, before all others.
func (r *headReader) setPseudo(field *string, value string) (ok bool) {
	ok, *field = *field == "" && len(r.head.Fields) == 0, value
	return ok
}
