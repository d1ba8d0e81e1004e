package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

const (
	localPastPath = localPrefix + "past"
	// mostListedIDs fit into maxLocalBody.
	mostListedIDs = 750_000
)

// ParseMoment reads a time that an operator gives. Its error completes a sentence that starts with the option's name.
func ParseMoment(text string) (time.Time, error) {
	at, err := intake.ParseTime(text)
	if err != nil {
		at, err = intake.ParseMillis(text)
	}
	if err != nil || at.Year() <= 1970 { // as seconds would be
		return at, errors.New("must be an RFC 3339 time, such as 2027-01-05T14:16:39Z, or Unix milliseconds")
	}
	return at, nil
}

// parseEarlier reads the time that an explanation is for, or returns zero for none. It allows for a clock that is a little fast.
func parseEarlier(text string, now int64) (int64, error) {
	if text == "" {
		return 0, nil
	}
	at, err := ParseMoment(text)
	switch {
	case err != nil:
		return 0, fmt.Errorf("%w: at %w", errInvalid, err)
	case at.UnixMilli() > now+feature.Minute:
		return 0, fmt.Errorf("%w: at is in the future", errInvalid)
	}
	return at.UnixMilli(), nil
}

// admitWithin counts the weight of the copies that all shards send against one claim.
func admitWithin(claim *inspect.Claim) func(weight int) error {
	var mu sync.Mutex
	var copies int
	var refusal error
	return func(weight int) error {
		mu.Lock()
		defer mu.Unlock()
		if copies += weight; refusal == nil {
			refusal = claim.Grow(copies)
		}
		return refusal
	}
}

// explainPast asks every shard, since any may be the home of the key's events.
func (f *fanout) explainPast(ctx context.Context, request figureRequest, keysShard cluster.ShardID) (*explain.Report, error) {
	asked := f.m.Features.Feature(request.Feature)
	keptFrom := f.m.Features.ExpiredBefore(asked)
	for _, defs := range []*feature.Set{f.m.Features, f.m.LatestFeatures()} { // shards may prune by the latest already
		keptFrom = max(keptFrom, defs.PrunedBefore(asked, request.now))
	}
	if keptFrom > max(asked.VouchedFrom(request.at), 0) {
		return nil, fmt.Errorf("%w: the log no longer covers that window, since some of its events may have expired", errInvalid)
	}
	query := inspect.PastQuery{Feature: request.Feature, Key: request.Key, At: request.at, HomesHaveMoved: mayHaveRelogged(f.m), WindowOnly: true}
	claim := f.gathering.Claim(ctx)
	defer claim.End()
	admit := admitWithin(claim)
	shards, err := f.gatherPast(ctx, query, admit)
	if err != nil {
		return nil, err
	}
	// Earlier copies matter only for those ids, and may have other homes.
	if query.WindowOnly, query.EarlierOf = false, idsOf(shards); len(query.EarlierOf) > 0 {
		if len(query.EarlierOf) > mostListedIDs {
			return nil, fmt.Errorf("%w: the key has over %d events; %w", errInvalid, mostListedIDs, inspect.ErrTooManyEvents)
		}
		earlier, err := f.gatherPast(ctx, query, admit)
		if err != nil {
			return nil, err
		}
		for _, past := range earlier {
			past.Later, past.Current = nil, nil
			shards = append(shards, past)
		}
	}
	shards = append(shards, explain.Past{KeptFrom: keptFrom, Evidence: new(explain.Evidence)}) // for the logs that came before these
	report, err := explain.At(asked, request.compared, request.at, request.now, shards, request.Page)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	report.Shard = uint16(keysShard)
	return report, nil
}

// gatherPast asks one replica of each shard.
func (f *fanout) gatherPast(ctx context.Context, query inspect.PastQuery, admit func(weight int) error) (shards []explain.Past, _ error) {
	for _, reply := range eachShard(f, func(id cluster.ShardID) pastReply {
		reply := pastReply{admit: admit}
		if _, err := f.askAny(ctx, id, localPastPath, query, &reply); err != nil {
			reply.err = err
		}
		return reply
	}) {
		switch {
		case errors.Is(reply.err, inspect.ErrTooManyEvents):
			return nil, fmt.Errorf("%w: %w", errInvalid, reply.err)
		case reply.err != nil:
			return nil, reply.err
		case reply.Refusal != "":
			return nil, fmt.Errorf("%w: %s", errInvalid, reply.Refusal)
		}
		shards = append(shards, reply.Past)
	}
	return shards, nil
}

// idsOf returns all that the shards have named, as a PastQuery lists them.
func idsOf(shards []explain.Past) (ids []uint64) {
	for _, past := range shards {
		for _, copies := range [][]explain.Copy{past.Copies, past.Current} {
			for i := range copies {
				ids = append(ids, copies[i].ID.Hi)
			}
		}
		for _, id := range past.Later {
			ids = append(ids, id.Hi)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// mayHaveRelogged reports that a shard has retired, or that a backup or an export may have been loaded.
func mayHaveRelogged(m *cluster.Map) bool {
	return m.HasRetiredShards() || m.Coverage.HasRestored() || m.Features.Settled > 0 || m.Risks() != cluster.Risks{}
}

func (h *handler) localPast(r *http.Request, id cluster.ShardID) (pastReply, error) {
	var query inspect.PastQuery
	if readLocal(r, &query) != nil {
		return pastReply{}, errInvalid
	}
	past, err := h.Explainer.Past(r.Context(), id, query)
	if errors.Is(err, inspect.ErrTooManyEvents) {
		return pastReply{Refusal: err.Error()}, nil
	}
	return pastReply{Past: past}, err
}
