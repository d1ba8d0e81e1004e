package traffic

import (
	"maps"
	"slices"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func sample(definitions *feature.Set, populations ...Population) []Request {
	mix := &Mix{Schema: must.Get(NewSchema(definitions)), Plan: must.Get(NewPlan(1, nil)), Lanes: 1, Populations: populations}
	g, requests := NewGenerator(mix, 0), make([]Request, 10_000)
	for i := range requests {
		g.Next(&requests[i], 0)
	}
	return requests
}

func TestTwoPopulationsShareTheEventsEqually(t *testing.T) {
	const preloadedDevices, agedDevices = 2_000_000, 8418
	aged := 0
	for _, r := range sample(featurefile.Reference(), Aged, WithCards(10_000_000)) {
		if device := r.Values[Device]; device > Aged.Offset && device <= Aged.Offset+agedDevices {
			aged++
		} else if device > preloadedDevices {
			t.Fatalf("device %d is in neither population", device)
		}
	}
	if aged < 4800 || aged > 5200 {
		t.Errorf("%d of 10,000 events have aged keys", aged)
	}
}

func TestUnknownFieldsGoWithTheEventsWhoseFeaturesUseThem(t *testing.T) {
	definitions := must.Get(featurefile.Parse("wide.yaml", []byte(`
fields: {card: key, billing: key, verdict: label, asn: label, unused: key}
features:
  - {name: declines, events: [auth], by: [billing], window: 1h, where: {verdict: [declined]}}
  - {name: approvals, events: [auth], by: [card], window: 1h, where: {verdict: [approved]}}
  - {name: logins, events: [login], by: [asn], window: 1h}
`)))
	verdicts := map[string]bool{}
	for _, r := range sample(definitions) {
		var names []string
		for f, name := range r.Fields() {
			names = append(names, name)
			if name == "verdict" {
				verdicts[string(r.AppendValue(nil, f))] = true
			}
		}
		if want := [TypeCount][]string{Auth: {"card", "billing", "verdict"}, Login: {"asn"}}[r.Type]; !slices.Equal(names, want) {
			t.Fatalf("a %s has %v, want %v", r.Type, names, want)
		}
	}
	if got := slices.Sorted(maps.Keys(verdicts)); !slices.Equal(got, []string{"approved", "declined"}) {
		t.Errorf("the verdicts are %v", got)
	}
}
