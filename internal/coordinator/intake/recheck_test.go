package intake_test

import (
	"testing"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// A probe that asked no shard would pass for answered, and so confirm any mistake.
func TestAProbeAsksAShardWhateverFeatureComesFirst(t *testing.T) {
	for _, first := range []string{"by: card", "by: card, same: country, of_last: 3", "by: card, last: amount", "by: [country, amount]", "by: bin"} {
		text := "fields: {card: key, country: label, amount: integer, bin: {prefix: card, length: 6}}\n" +
			"features: [{name: f, events: auth, window: 1h, " + first + "}]"
		defs := must.Get(featurefile.Parse("features.yaml", []byte(text)))
		var probe intake.Request
		var e event.Event
		probe.Probe(defs, event.NewHasher(nil), 1)
		if must.Succeed(t, e.Decode(probe.Encoded)); probe.Groups == 0 || !defs.Group(probe.Groups.First()).HasKey(&e) {
			t.Errorf("with %q first, it asks the groups %b", first, probe.Groups)
		}
	}
}
