package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/server/httpapi"
)

const (
	// linesQuery says that a body has an EraseRequest on each line.
	linesQuery   = "lines"
	maxLinesBody = 32 << 20
	// mostMarks fit into maxLocalBody.
	mostMarks = 250_000
)

// postErase sends one request as JSON, and several as JSON Lines.
func (c *Client) postErase(ctx context.Context, path string, requests []EraseRequest, reply any) error {
	if len(requests) == 1 {
		return c.post(ctx, c.addr, path, requests[0], reply)
	}
	var body bytes.Buffer
	for _, request := range requests {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return err
		}
	}
	return c.exchange(ctx, c.addr, http.MethodPost, path+"?"+linesQuery, body.Bytes(), reply)
}

// readMarks returns the marks of the tombstones that a body asks for: all of them, or an error.
func (h *handler) readMarks(r *http.Request, view current.View) ([]event.Hash, error) {
	limit, marksOf := int64(jsonbody.MaxSize), h.marksOfRequest
	if r.URL.Query().Has(linesQuery) {
		limit, marksOf = maxLinesBody, h.marksOfLines
	}
	body, err := httpapi.ReadBody(r, limit)
	if err != nil {
		return nil, err
	}
	return marksOf(body, view)
}

func (h *handler) marksOfLines(body []byte, view current.View) (marks []event.Hash, _ error) {
	number := 0
	for line := range bytes.SplitSeq(bytes.TrimSpace(body), []byte("\n")) {
		number++
		more, err := h.marksOfRequest(line, view)
		if mistake, ok := errors.AsType[*intake.Error](err); ok {
			return nil, intake.Errorf(mistake.Code, mistake.Field, "request %d: %s", number, mistake.Message)
		} else if err != nil {
			return nil, err
		}
		marks = append(marks, more...)
		if len(marks) > mostMarks {
			return nil, intake.Errorf(intake.InvalidRequest, "", "one call makes at most %d tombstones, and request %d would pass that; split the list", mostMarks, number)
		}
	}
	return marks, nil
}

func (h *handler) marksOfRequest(body []byte, view current.View) (marks []event.Hash, _ error) {
	defs := view.Map.Features
	var everyField bool
	var hashes Hashes
	fields, err := new(jsonbody.Decoder).Fields(body, jsonbody.Option{Key: "every_field", Into: &everyField}, jsonbody.Option{Key: hashesKey, Into: &hashes})
	if err != nil {
		return nil, err
	} else if len(fields)+len(hashes) == 0 {
		return nil, intake.Errorf(intake.InvalidRequest, "fields", "name a field and its value")
	} else if err := new(intake.Request).Read(defs, h.Hasher, &intake.Query{Fields: fields}); err != nil { // as for a repeated field
		return nil, err
	}
	slices.SortFunc(fields, func(a, b intake.Field) int { return strings.Compare(a.Name(), b.Name()) })
	for _, field := range fields {
		former := h.formerMarks(defs, field, everyField)
		switch identifier, err := h.identifier(defs, field); {
		case err != nil && defs.Respelled != 0 && h.formerMarks(defs, field, false) != nil: // only the first release took it
		case err != nil:
			return nil, err
		case everyField:
			marks = append(marks, h.marksInEveryField(view.Map, identifier, field)...)
		default:
			marks = append(marks, h.Hasher.Marker().MarkIn(field.Name(), identifier))
		}
		marks = append(marks, former...)
	}
	hashed, err := readHashes(defs, hashes, fields)
	if err != nil {
		return nil, err
	}
	for _, field := range hashed {
		if err := field.checkErasable(defs, everyField, view.Clock.Millis()); err != nil {
			return nil, err
		}
		marks = append(marks, h.Hasher.Marker().MarkIn(field.Name, field.hash))
	}
	return marks, nil
}

// formerMarks covers a value as earlier releases hashed it, where that differs: in its own field, or in all.
func (h *handler) formerMarks(defs *feature.Set, value intake.Field, everyField bool) (marks []event.Hash) {
	for _, field := range defs.Fields {
		for _, spelling := range formerSpellings(defs, field, value) {
			if spelling == "" || !everyField && field.Name != value.Name() {
				continue
			}
			former := h.Hasher.Identifier([]byte(spelling))
			if present, err := h.identifier(defs, value.Renamed(field.Name)); err != nil || present != former {
				marks = append(marks, h.Hasher.Marker().MarkIn(field.Name, former))
			}
		}
	}
	return marks
}

// formerSpellings gives an email's in any cluster, which may come to hold its hash from a backup.
// A key's is another key today, so it is given only where there may be events from an earlier release.
func formerSpellings(defs *feature.Set, field feature.Field, value intake.Field) []string {
	switch {
	case field.Type == feature.Email:
		return intake.FormerEmails(value)
	case field.Type == feature.Key && defs.Respelled != 0:
		return []string{intake.FormerKey(value)}
	}
	return nil
}

// marksInEveryField covers the identifier that a value is in its own field, and whatever each other field makes of the value.
// A cleaned spelling stays within the field that cleans it so: the key "ABC" is the email "abc", but not the key "abc".
func (h *handler) marksInEveryField(m *cluster.Map, identifier event.Hash, value intake.Field) []event.Hash {
	everywhere := []event.Hash{identifier}
	var marks []event.Hash
	for _, field := range m.Features.Fields {
		other, err := h.identifier(m.Features, value.Renamed(field.Name))
		switch {
		case err != nil || slices.Contains(everywhere, other): // the field can't hold the value, or it is covered
		case field.Type == feature.Key:
			everywhere = append(everywhere, other)
		default:
			marks = append(marks, h.Hasher.Marker().MarkIn(field.Name, other))
		}
	}
	return append(h.marksInSent(m, everywhere), marks...)
}

// marksInSent erases identifiers from all fields but the derived ones.
// Each present field gets a mark of its own, since clients and standbys of release 0.6 can match no other.
func (h *handler) marksInSent(m *cluster.Map, identifiers []event.Hash) (marks []event.Hash) {
	marker, defs := h.Hasher.Marker(), m.LatestFeatures()
	for _, identifier := range identifiers {
		if m.Active >= version.Fourth {
			marks = append(marks, marker.MarkInSent(identifier)) // for the fields that come later
		}
		for number, field := range defs.Fields {
			if defs.Identifiers().Has(uint8(number)) && !field.IsDerived() {
				marks = append(marks, marker.MarkIn(field.Name, identifier))
			}
		}
	}
	return marks
}

// identifier returns the hash that events have for a field's value.
func (h *handler) identifier(defs *feature.Set, field intake.Field) (event.Hash, error) {
	key, err := h.encodeKey(defs, field)
	if err != nil {
		return event.Hash{}, err
	}
	number, _ := defs.FieldNumber(field.Name())
	if !key.Identifiers.Has(number) {
		return event.Hash{}, intake.Errorf(intake.InvalidRequest, field.Name(), "%s must have a value, and be of the type %s, %s or %s",
			field.Name(), feature.Key, feature.Email, feature.IP)
	}
	return key.Identifier(number), nil
}
