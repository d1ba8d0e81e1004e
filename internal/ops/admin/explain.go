package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

// ExplainPath is served by the handler too, but needs only the role that reads.
const ExplainPath = "/v1/explain"

const (
	// adminExplainPath is ExplainPath for the role admin, which may also name identifiers by their hashes, and see events' fields.
	adminExplainPath = Prefix + "explain"
	localExplainPath = localPrefix + "explain"
	localIDsPath     = localPrefix + "ids"

	// explainsAtOnce bounds the log reading that one node's callers can cause.
	explainsAtOnce = 2
	explainQueue   = 10 * time.Second
)

var errExplaining = errors.New("this node is busy with other explanations; try again")

// An Explainer is what the handler needs of its node to search its logs.
type Explainer interface {
	Explain(ctx context.Context, shard cluster.ShardID, feature string, key event.Event, page explain.Page) (*explain.Report, error)
	FindIDs(ctx context.Context, shard cluster.ShardID, search explain.Search) (map[string]string, error)
	Past(ctx context.Context, shard cluster.ShardID, q inspect.PastQuery) (explain.Past, error)
	Whole(ctx context.Context, shard cluster.ShardID, q inspect.WholeQuery) ([]inspect.WholeCopy, error)
	AuditSample(ctx context.Context, shard cluster.ShardID, keys int, asOf int64) (audit.Result, error)
	BusyKeys(ctx context.Context, q inspect.BusyQuery) BusyKeys
	Highest(ctx context.Context, shard cluster.ShardID, q inspect.HighestQuery) (inspect.Highest, error)
	Sight(ctx context.Context, shard cluster.ShardID, q *inspect.Query) (*inspect.Found, error)
}

// An ExplainRequest names a feature, and gives the fields of its key.
type ExplainRequest struct {
	Feature string `json:"feature"`
	Fields  Fields `json:"fields"`
	Hashes  Hashes `json:"hashes,omitempty"` // in the place of some fields; they need the role admin
	At      string `json:"at,omitempty"`     // an earlier time, in RFC 3339 or Unix milliseconds
	// WithFields adds each listed event's fields. It needs the role admin.
	WithFields bool `json:"with_fields,omitempty"`
	explain.Page
}

func (r *ExplainRequest) needsAdmin() bool { return len(r.Hashes) > 0 || r.WithFields }

// Explain asks what makes up a value.
func (c *Client) Explain(ctx context.Context, request ExplainRequest) (*explain.Report, error) {
	report, path := new(explain.Report), ExplainPath
	if request.needsAdmin() {
		path = adminExplainPath
	}
	return report, c.post(ctx, c.addr, path, request, report)
}

// A figureRequest is an ExplainRequest with its key hashed, on its way to a replica.
type figureRequest struct {
	Feature string
	Key     []byte
	Page    explain.Page
	at      int64 // zero for now
	now     int64
	route   uint64 // the hash that places the key

	compared   event.Hash // as in an explain.Figure. Key then has that field too, and bareKey never has
	bareKey    []byte
	withFields bool
}

// A figureReply has a report, or says why no other replica need be asked.
type figureReply struct {
	Report  *explain.Report
	Refusal string
}

func (h *handler) explain(r *http.Request, view current.View) (*explain.Report, error) {
	f, ctx := h.newFanout(view.Map), r.Context()
	request, id, err := h.readExplainRequest(r, view)
	if err != nil {
		return nil, err
	}
	done, err := h.awaitTurnToExplain()
	if err != nil {
		return nil, err
	}
	defer done()
	report, err := h.explainFigure(ctx, f, request, id)
	if err == nil && request.withFields && len(report.Events) > 0 {
		err = f.addFields(ctx, report, request.bareKey)
	}
	return report, err
}

func (h *handler) awaitTurnToExplain() (done func(), _ error) {
	select {
	case h.explaining <- struct{}{}:
		return func() { <-h.explaining }, nil
	case <-time.After(explainQueue):
		return nil, errExplaining
	}
}

func (h *handler) explainFigure(ctx context.Context, f *fanout, request figureRequest, id cluster.ShardID) (*explain.Report, error) {
	ask := f.explainPresent
	if request.at != 0 {
		ask = f.explainPast
	}
	report, err := ask(ctx, request, id)
	if err == nil {
		report.SetStatus(f.m, h.Node.Uptime(), request.route, request.at != 0)
	}
	return report, err
}

func (f *fanout) explainPresent(ctx context.Context, request figureRequest, id cluster.ShardID) (*explain.Report, error) {
	var found figureReply
	node, err := f.askAny(ctx, id, localExplainPath, request, &found)
	if err != nil {
		return nil, err
	} else if found.Report == nil {
		return nil, fmt.Errorf("%w: %s", errInvalid, found.Refusal)
	}
	found.Report.Node, found.Report.Shard = node.Name, uint16(id)
	found.Report.FindIDs(func(search explain.Search) map[string]string { return f.findIDs(ctx, search) })
	return found.Report, nil
}

func (h *handler) readExplainRequest(r *http.Request, view current.View) (request figureRequest, _ cluster.ShardID, _ error) {
	m := view.Map
	var sent ExplainRequest
	fields, err := readFields(r, jsonbody.Option{Key: "feature", Into: &sent.Feature}, jsonbody.Option{Key: "at", Into: &sent.At},
		jsonbody.Option{Key: "limit", Into: &sent.Limit}, jsonbody.Option{Key: "cursor", Into: &sent.Cursor},
		jsonbody.Option{Key: hashesKey, Into: &sent.Hashes}, jsonbody.Option{Key: "with_fields", Into: &sent.WithFields})
	if err != nil {
		return request, 0, err
	} else if sent.needsAdmin() && r.URL.Path != adminExplainPath {
		return request, 0, intake.Errorf(intake.InvalidRequest, "", "hashes and with_fields need the role admin, so post them to %s", adminExplainPath)
	}
	sent.Limit = cmp.Or(sent.Limit, explain.DefaultLimit)
	if err := sent.Check(); err != nil {
		return request, 0, fmt.Errorf("%w: %w", errInvalid, err)
	}
	f := m.Features.Feature(sent.Feature)
	if f == nil {
		return request, 0, intake.Errorf(intake.UnknownFeature, sent.Feature, "feature %q is not declared in the feature file",
			intake.Clip(sent.Feature))
	}
	at, err := parseEarlier(sent.At, view.Clock.Millis())
	if err != nil {
		return request, 0, err
	}
	key, err := h.encodeMixedKey(m.Features, fields, sent.Hashes)
	if err != nil {
		return request, 0, err
	}
	request, shard, err := h.newFigureRequest(view, f, key, at)
	request.Page, request.withFields = sent.Page, sent.WithFields
	return request, shard, err
}

// newFigureRequest also returns the key's shard. It fails unless the feature has a value at that time, which is zero for now.
func (h *handler) newFigureRequest(view current.View, f *feature.Feature, key hashedKey, at int64) (request figureRequest, _ cluster.ShardID, _ error) {
	m, now := view.Map, view.Clock.Millis()
	asOf := cmp.Or(at, now)
	switch {
	case !f.Group.HasKey(&key.Event):
		return request, 0, fmt.Errorf("%w: the key of %s is %s", errInvalid, f.Name, strings.Join(f.By, " and "))
	case !f.Whole(asOf), key.respelled&f.Group.ByMask != 0 && !m.Features.ForRespelledKey(f).Whole(asOf):
		return request, 0, fmt.Errorf("%s has no value until its history is whole", f.Name)
	}
	route := f.Group.Route(&key.Event)
	if m.HasUntil(f, asOf, func() uint64 { return route.Hi }) <= at { // also without at, if it can vouch for nothing
		return request, 0, fmt.Errorf("%s may lack events that another cluster had taken by then, or that an accepted risk has lost", f.Name)
	}
	request = figureRequest{Feature: f.Name, at: at, now: now, route: route.Hi, compared: explain.ComparedIn(f, &key.Event)}
	request.Key, request.bareKey = key.only(h.Hasher, f.Group.ByMask|f.Compares()), key.only(h.Hasher, f.Group.ByMask)
	return request, m.ShardOf(route), nil
}

// askAny posts to one of a shard's replicas after another, until one answers.
func (f *fanout) askAny(ctx context.Context, id cluster.ShardID, path string, request, reply any) (node *cluster.Node, err error) {
	for _, each := range f.m.Shard(id).Nodes() {
		node = f.m.Node(each)
		err = f.unlessSilent(ctx, node, func(ctx context.Context) error {
			return f.client.post(ctx, node.Addr, fmt.Sprintf("%s?node=%d&shard=%d&map=%d", path, each, id, f.m.Version), request, reply)
		})
		if err == nil {
			return node, nil
		}
	}
	return nil, fmt.Errorf("no replica of shard %d could answer: %w", id, err)
}

// findIDs asks all shards at once, since each spends most of its time proving that it is complete.
func (f *fanout) findIDs(ctx context.Context, search explain.Search) map[string]string {
	found := make([]map[string]string, len(f.m.Shards))
	var asking sync.WaitGroup
	for i, s := range f.m.Shards {
		asking.Go(func() {
			_, _ = f.askAny(ctx, s.ID, localIDsPath, search, &found[i]) // a shard that is down leaves its ids unknown
		})
	}
	asking.Wait()
	all := map[string]string{}
	for _, texts := range found {
		maps.Copy(all, texts)
	}
	return all
}

func (h *handler) localExplain(r *http.Request, id cluster.ShardID) (figureReply, error) {
	var request figureRequest
	var key event.Event
	if readLocal(r, &request) != nil || key.Decode(request.Key) != nil || request.Page.Check() != nil {
		return figureReply{}, errInvalid
	}
	report, err := h.Explainer.Explain(r.Context(), id, request.Feature, key, request.Page)
	if errors.Is(err, inspect.ErrTooManyEvents) {
		return figureReply{Refusal: err.Error()}, nil
	}
	return figureReply{Report: report}, err
}

func (h *handler) localIDs(r *http.Request, id cluster.ShardID) (map[string]string, error) {
	var search explain.Search
	if readLocal(r, &search) != nil {
		return nil, errInvalid
	}
	return h.Explainer.FindIDs(r.Context(), id, search)
}
