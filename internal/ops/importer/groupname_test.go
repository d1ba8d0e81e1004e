package importer

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestAFieldThatIsNamedLikeAnothersColumnIsRestored(t *testing.T) {
	t.Parallel()
	start := func() *historytest.Cluster {
		c := historytest.Start(t, "secret")
		c.Map.Features = must.Get(featurefile.Parse("features.yaml", []byte(`
fields: {x: key, fields.x: key}
features: [{name: card_auths_1h, events: [auth], by: [fields.x], window: 1h}]`)))
		return c
	}
	source := start()
	must.Get(Run(t.Context(), optionsFor(t, source, line("a", `"x":1,"fields.x":2`))))
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		for _, ignore := range [][]string{nil, {"x"}} {
			restored := start()
			o := optionsFor(t, restored, exported(t, source, export.Options{Format: format}))
			o.Complete, o.Reading.Source.Ignore = true, ignore
			must.Get(Run(t.Context(), o))
			var e event.Event
			must.Succeed(t, e.Decode(restored.Log()[0]))
			if number, _ := restored.Map.Features.FieldNumber("fields.x"); !e.Present().Has(number) || waits(t, restored) {
				t.Errorf("%s without %v: the event has the fields %b, and the hour waits: %v", format, ignore, e.Present(), waits(t, restored))
			}
		}
	}
}
