package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/server/jsonbody"
)

// Fields are values by field name, as a read takes them: strings, or json.Number.
type Fields map[string]any

// decodeBody reads a JSON request. Its errors never repeat a value, which may be an identifier.
func decodeBody(r *http.Request, form string, into any) error {
	decoder := json.NewDecoder(io.LimitReader(r.Body, jsonbody.MaxSize))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if decoder.Decode(into) != nil {
		return fmt.Errorf("%w: the body must be at most %d KiB of JSON, in the form %s", errInvalid, jsonbody.MaxSize>>10, form)
	}
	return nil
}

// encodeKey cleans and hashes fields as a read does. A bad value, which a read would leave out, is an error.
func (h *handler) encodeKey(defs *feature.Set, fields Fields) (key event.Event, _ error) {
	var query intake.Query
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		field := intake.Unusable(name)
		switch value := fields[name].(type) {
		case string:
			field = intake.Text(name, value)
		case json.Number:
			field = intake.Number(name, string(value))
		}
		query.Fields = append(query.Fields, field)
	}
	var request intake.Request
	if err := request.Read(defs, h.Hasher, &query); err != nil {
		return key, fmt.Errorf("%w: %w", errInvalid, err)
	}
	if len(request.Warnings) > 0 {
		return key, fmt.Errorf("%w: %s", errInvalid, strings.TrimSuffix(request.Warnings[0].Message, ", so it was left out"))
	}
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
