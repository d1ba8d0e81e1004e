package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

// A changingShard answers every query, and first lets the cluster change.
type changingShard struct {
	Explainer
	change func()
}

func (s changingShard) Explain(_ context.Context, _ cluster.ShardID, name string, _ event.Event, _ explain.Page) (*explain.Report, error) {
	s.change()
	return &explain.Report{Feature: name}, nil
}

func (s changingShard) Past(context.Context, cluster.ShardID, inspect.PastQuery) (explain.Past, error) {
	s.change()
	return explain.Past{}, nil
}

func (s changingShard) Highest(context.Context, cluster.ShardID, inspect.HighestQuery) (inspect.Highest, error) {
	s.change()
	return inspect.Highest{}, nil
}

func (s changingShard) Whole(_ context.Context, _ cluster.ShardID, q inspect.WholeQuery) ([]inspect.WholeCopy, error) {
	return []inspect.WholeCopy{{Encoded: q.Key, Arrived: time.Now().UnixMilli()}}, nil
}

func TestAQueryFailsIfItsShardsMayHaveGoneByOtherDefinitions(t *testing.T) {
	const name = "card_auths_1h"
	card, moment := Fields{"card": "c"}, fmt.Sprint(time.Now().UnixMilli())
	queries := map[string]func(*Client) (any, error){
		"explain": func(c *Client) (any, error) {
			return c.Explain(t.Context(), ExplainRequest{Feature: name, Fields: card})
		},
		"explain --at": func(c *Client) (any, error) {
			return c.Explain(t.Context(), ExplainRequest{Feature: name, Fields: card, At: moment})
		},
		"--event": func(c *Client) (any, error) { return c.ExplainEvent(t.Context(), EventRequest{ID: "e", Fields: card}) },
		"top":     func(c *Client) (any, error) { return c.Highest(t.Context(), HighestRequest{Feature: name}) },
	}
	for want, edit := range map[string]func(*feature.Set){
		"regrouped":  func(s *feature.Set) { s.Feature(name).Group.Since++ }, // to a group that the asker's map had already, hidden
		"keys moved": func(s *feature.Set) { s.Routing.SwitchedIn = s.Version },
		"<nil>":      func(s *feature.Set) { s.Feature("ip_events_1m").Group.Since++ },
	} {
		for kind, ask := range queries {
			client, fakes := startFakes(t)
			fakes[0].m.Features.Version = 5
			later := *fakes[0].m
			later.Upcoming = featurefile.Reference()
			later.Upcoming.Version = 6
			edit(later.Upcoming)
			for _, n := range fakes {
				n.Explainer = changingShard{change: func() {
					fakes[0].mu.Lock()
					defer fakes[0].mu.Unlock()
					fakes[0].changed = &later
				}}
			}
			if _, err := ask(client); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s: got %v, not %q", kind, err, want)
			}
		}
	}
}
