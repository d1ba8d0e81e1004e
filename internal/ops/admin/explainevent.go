package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

const explainEventPath = adminExplainPath + "/event"

// An EventRequest names an event by its id and at least one of its identifiers.
type EventRequest struct {
	ID     string `json:"id"`
	Fields Fields `json:"fields"`
	Hashes Hashes `json:"hashes,omitempty"`
}

// An EventReport has an event's copies in order of arrival, and the features of the first one's reply.
type EventReport struct {
	ID       string         `json:"id"`
	Copies   []EventCopy    `json:"copies"`
	Features []EventFeature `json:"features"`
}

// An EventCopy is one distinct copy in the log.
type EventCopy struct {
	Type     string         `json:"type"`
	Time     time.Time      `json:"time"`
	Arrived  time.Time      `json:"arrived"`
	Imported bool           `json:"imported,omitempty"`
	Fields   explain.Fields `json:"fields"`
}

// An EventFeature is a feature as of an event's arrival, by today's rule.
type EventFeature struct {
	Name  string `json:"name"`
	Value *int64 `json:"value"`
	// Doubt says why the reply may have had another value.
	Doubt explain.Doubt `json:"doubt,omitempty"`
	// Error says why the value can't be worked out.
	Error string `json:"error,omitempty"`
}

// ExplainEvent asks for an event's copies and features.
func (c *Client) ExplainEvent(ctx context.Context, request EventRequest) (*EventReport, error) {
	report := new(EventReport)
	return report, c.post(ctx, c.addr, explainEventPath, request, report)
}

func (h *handler) explainEvent(r *http.Request, view current.View) (*EventReport, error) {
	defs := view.Map.Features
	var sent EventRequest
	fields, err := readFields(r, jsonbody.Option{Key: "id", Into: &sent.ID}, jsonbody.Option{Key: hashesKey, Into: &sent.Hashes})
	if err != nil {
		return nil, err
	}
	key, err := h.encodeMixedKey(defs, fields, sent.Hashes)
	if err != nil {
		return nil, err
	} else if sent.ID == "" || key.Identifiers == 0 {
		return nil, intake.Errorf(intake.InvalidRequest, "", "give the event's id and one of its identifiers, since the log has no index by id")
	}
	done, err := h.awaitTurnToExplain()
	if err != nil {
		return nil, err
	}
	defer done()
	f := h.newFanout(view.Map)
	copies, err := f.gatherWhole(r.Context(), inspect.WholeQuery{IDs: []event.Hash{h.Hasher.ID([]byte(sent.ID))}, Key: key.only(h.Hasher, key.Present())})
	copies = slices.DeleteFunc(copies, func(c wholeCopy) bool { return c.event.IsCarried() }) // nobody sent those
	if err != nil {
		return nil, err
	} else if len(copies) == 0 {
		return nil, fmt.Errorf("%w: the log has no event with that id and identifier; it may have expired, or the identifier may have been erased", errInvalid)
	}
	report := &EventReport{ID: sent.ID, Features: []EventFeature{}}
	for _, c := range copies {
		report.Copies = append(report.Copies, EventCopy{defs.Types[c.event.Type], utc(c.event.Time), utc(c.Arrived), c.Imported, c.fields(defs)})
	}
	first := &copies[0]
	for _, each := range defs.Features {
		if each.RepliesTo(first.event.Type) && each.Group.HasKey(&first.event) {
			report.Features = append(report.Features, h.featureOnArrival(r.Context(), f, view, each, first))
		}
	}
	return report, nil
}

func (h *handler) featureOnArrival(ctx context.Context, f *fanout, view current.View, of *feature.Feature, c *wholeCopy) EventFeature {
	var report *explain.Report
	request, shard, err := h.newFigureRequest(view, of, hashedKey{Event: c.event}, c.Arrived)
	if err == nil {
		request.Page.Limit = 1
		report, err = h.explainFigure(ctx, f, request, shard)
	}
	switch {
	case err != nil:
		return EventFeature{Name: of.Name, Error: err.Error()}
	case report.Scored != nil && report.Scored.ID == string(c.event.ID()):
		return EventFeature{Name: of.Name, Value: report.Scored.Recounted, Doubt: report.Scored.Doubt}
	}
	return EventFeature{Name: of.Name, Value: report.Value, Doubt: explain.Overlap} // others arrived in the same millisecond
}
