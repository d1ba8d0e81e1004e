package intake_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
)

func evolvedDefinitions(t *testing.T) (before, after *feature.Set) {
	t.Helper()
	before, err := featurefile.Parse("before", []byte(`
fields: {ip: ip, country: label}
features: [{name: dropped, events: [auth], by: [country], window: 1m}, {name: kept, events: [auth], by: [ip], window: 1m}]`))
	if err != nil {
		t.Fatal(err)
	}
	wanted, err := featurefile.Parse("after", []byte(`
fields: {ip: ip, country: label, net: {network: ip}}
features: [{name: kept, events: [auth], by: [ip], window: 1m}, {name: added, events: [auth], by: [net], window: 1m}]`))
	if err == nil {
		after, err = before.Evolve(wanted)
	}
	if err != nil {
		t.Fatal(err)
	}
	return before, after
}

func plannedAnswers(r *intake.Request) (planned []string) {
	var values answer.Values
	values.Reset(2)
	for f, v := range r.Answers(&values, 0) {
		planned = append(planned, f.Name+" "+string(v.Reason))
	}
	return planned
}

func TestAnUpgradedRequestIsWhatTheNewDefinitionsWouldMake(t *testing.T) {
	before, after := evolvedDefinitions(t)
	hasher, now := event.NewHasher([]byte("secret")), time.Now().UnixMilli()
	for _, ip := range []string{"192.0.2.7", "not an address", ""} {
		fields := []intake.Field{intake.Text("ip", ip), intake.Text("country", "GB")}
		for name, prepare := range map[string]func(*intake.Request, *feature.Set) error{
			"event": func(r *intake.Request, defs *feature.Set) error {
				return r.Record(defs, hasher, &intake.Event{ID: "1", Type: "auth", Fields: fields}, now)
			},
			"read of all": func(r *intake.Request, defs *feature.Set) error {
				return r.Read(defs, hasher, &intake.Query{Fields: fields})
			},
			"read": func(r *intake.Request, defs *feature.Set) error {
				return r.Read(defs, hasher, &intake.Query{Fields: fields, Features: []string{"kept"}})
			},
		} {
			var got, want intake.Request
			if prepare(&got, before) != nil || prepare(&want, after) != nil {
				t.Fatalf("the %s with ip %q was refused", name, ip)
			}
			got.Upgrade(after)
			if !bytes.Equal(got.Encoded, want.Encoded) || got.Groups != want.Groups ||
				!slices.Equal(plannedAnswers(&got), plannedAnswers(&want)) {
				t.Errorf("the %s with ip %q became %x %q, want %x %q",
					name, ip, got.Encoded, plannedAnswers(&got), want.Encoded, plannedAnswers(&want))
			}
		}
	}
}
