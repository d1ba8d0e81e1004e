package importer

import (
	"strings"
	"testing"

	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
)

func TestARestoreIsRefusedIfItsFileSays24hWhereTheSourceIgnoredThat(t *testing.T) {
	const features = `
fields: {card: key, email: email, amount: integer}
features:
  - {name: month, events: [auth, login], by: [email], window: 30d}
`
	const day = "id_memory: 24h"
	for _, c := range []struct {
		source, restored string
		refused          bool
	}{{"", day, true}, {"", "", false}, {day, day, false}, {day, "", false}, {"", "id_memory: 48h", false}} {
		source, restored := historytest.Start(t, "secret"), startWith(t, c.restored+features)
		source.Map.Features.SetsIDMemory = c.source == day
		_, err := Run(t.Context(), optionsFor(t, restored, backUp(t, source, export.JSONLines)))
		if refused := err != nil; refused != c.refused || refused != (len(restored.Log()) == 0) ||
			refused && !strings.Contains(err.Error(), "Take id_memory out of the feature file") {
			t.Errorf("from %q to %q, %d events were stored, with the error %v", c.source, c.restored, len(restored.Log()), err)
		}
	}
}
