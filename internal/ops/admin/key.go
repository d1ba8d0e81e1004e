package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/server/httpapi"
)

// maxLocalBody bounds what one node sends another about a request, such as an erasure's marks.
const maxLocalBody = 16 << 20

// Fields are values by field name.
type Fields map[string]string

// MarshalJSON writes each value byte for byte, as nodes read it. A library would turn a key that isn't UTF-8 into another.
func (f Fields) MarshalJSON() ([]byte, error) {
	var members []string
	for _, name := range slices.Sorted(maps.Keys(f)) {
		members = append(members, quote(name)+":"+quote(f[name]))
	}
	return []byte("{" + strings.Join(members, ",") + "}"), nil
}

func quote(text string) string {
	quoted := []byte{'"'}
	for _, c := range []byte(text) {
		if c < ' ' || c == '"' || c == '\\' {
			quoted = fmt.Appendf(quoted, `\u%04x`, c)
		} else {
			quoted = append(quoted, c)
		}
	}
	return string(append(quoted, '"'))
}

// readFields reads a caller's body by the rules of a read.
func readFields(r *http.Request, options ...jsonbody.Option) ([]intake.Field, error) {
	body, err := httpapi.ReadBody(r, jsonbody.MaxSize)
	if err != nil {
		return nil, err
	}
	return new(jsonbody.Decoder).Fields(body, options...)
}

// readLocal reads what another node has posted.
func readLocal(r *http.Request, into any) error {
	body, err := httpapi.ReadBody(r, maxLocalBody)
	if err == nil && json.Unmarshal(body, into) != nil {
		return errInvalid
	}
	return err
}

// A hashedKey is fields as a read cleans and hashes them.
type hashedKey struct {
	event.Event
	respelled event.FieldMask
}

// builder returns one that has some of the key's fields.
func (k *hashedKey) builder(fields event.FieldMask) *event.Builder {
	b := new(event.Builder)
	for number := range uint8(event.MaxFields) {
		switch {
		case !fields.Has(number):
		case k.Identifiers.Has(number):
			b.SetIdentifier(number, k.Identifier(number))
		case k.Integers.Has(number):
			b.SetInteger(number, k.Integer(number))
		case k.Labels.Has(number):
			b.SetLabel(number, string(k.Label(number)))
		}
	}
	return b
}

// only encodes a read that has some of the key's fields.
func (k *hashedKey) only(hasher *event.Hasher, fields event.FieldMask) []byte {
	return k.builder(fields).Append(nil, hasher, event.Head{Version: k.Version})
}

// encodeKey gives an error for a bad value, which a read would leave out.
func (h *handler) encodeKey(defs *feature.Set, fields ...intake.Field) (key hashedKey, _ error) {
	var request intake.Request
	if err := request.Read(defs, h.Hasher, &intake.Query{Fields: fields}); err != nil {
		return key, err
	}
	if len(request.Warnings) > 0 {
		bad := request.Warnings[0]
		return key, intake.Errorf(intake.InvalidRequest, bad.Field, "%s", strings.TrimSuffix(bad.Message, ", so it was left out"))
	}
	key.respelled = request.Respelled()
	return key, key.Decode(request.Encoded)
}

// post sends a request as JSON, and reads the reply.
func (c *Client) post(ctx context.Context, addr, path string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.exchange(ctx, addr, http.MethodPost, path, body, reply)
}
