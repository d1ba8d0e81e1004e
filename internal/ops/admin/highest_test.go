package admin

import (
	"context"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// A fakeRanker gives one answer for Highest.
type fakeRanker struct {
	Explainer
	found inspect.Highest
	err   error
}

func (r fakeRanker) Highest(context.Context, cluster.ShardID, inspect.HighestQuery) (inspect.Highest, error) {
	return r.found, r.err
}

func TestTheHighestKeysAreNeverSilentlyPartial(t *testing.T) {
	client, fakes := startFakes(t)
	m, request := fakes[0].m, HighestRequest{Feature: "card_auths_30d"}
	m.Active = version.Third
	for _, n := range fakes {
		n.Explainer = fakeRanker{err: inspect.ErrErasing}
	}
	if list := must.Get(client.Highest(t.Context(), request)); len(list.Missing) != 1 || !strings.Contains(list.Missing[0].Error, "erasure") {
		t.Errorf("with no replica's answer, got %+v", list)
	}
	fakes[2].Explainer = fakeRanker{found: inspect.Highest{Keys: []inspect.HighKey{{Key: []string{"k"}, Value: 7}}, LeftOut: 2}}
	if list := must.Get(client.Highest(t.Context(), request)); len(list.Missing) != 0 || len(list.Keys) != 1 || list.LeftOut != 2 {
		t.Errorf("with the last replica's answer, got %+v", list)
	}
	m.Features.Feature(request.Feature).WholeFrom = fakes[0].AgreedTime()
	if _, err := client.Highest(t.Context(), request); err == nil || !strings.Contains(err.Error(), "until its history is whole") {
		t.Errorf("a feature that isn't whole gave %v", err)
	}
}
