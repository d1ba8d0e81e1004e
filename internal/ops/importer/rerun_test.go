package importer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// The newer backup has rows from after its own as_of, as an export that takes long does.
func TestCompleteRefusesABackupThatIsOlderThanARowOfThePartWithoutNotes(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 3)
	source.Ahead = -2 * time.Minute
	older := exported(t, source, export.Options{})
	source.Ahead = 0
	ahead := time.Now().Add(50 * time.Second).UTC().Format(time.RFC3339)
	must.Get(Run(t.Context(), optionsFor(t, source, strings.ReplaceAll(manyRows(30), stamp, ahead))))
	source.Ahead = -time.Minute
	newer := exported(t, source, export.Options{})
	var part string
	for line := range strings.Lines(newer) {
		if !strings.Contains(line, "export_note") {
			part += line
		}
	}
	for _, killed := range []bool{false, true} {
		c := historytest.Start(t, "secret")
		if during := whileRestoring(t, c, optionsFor(t, c, part)); killed {
			c.EditMap(func(m *cluster.Map) { m.Features = during.Features })
		}
		for _, backup := range []string{older, newer} {
			o := optionsFor(t, c, backup, sampleCSV)
			o.Complete = true
			if _, err := Run(t.Context(), o); errors.Is(err, errPartialRestore) != (backup == older) || waits(t, c) != (backup == older) {
				t.Errorf("killed: %v, with the older backup: %v. Got %v, and the hour waits: %v", killed, backup == older, err, waits(t, c))
			}
		}
	}
}

func TestAPipeEndsTheGapOfAKilledRestoreFromAPipe(t *testing.T) {
	t.Parallel()
	part := strings.SplitAfter(exported(t, startWithRows(t, 4), export.Options{}), "\n")[0]
	for _, scale := range []map[string]int{nil, {"amount": 0}} {
		c := historytest.Start(t, "secret")
		piped := func() Options {
			o := optionsFor(t, c)
			o.Files, o.Reading.Scale = []string{pipeOf(t, part)}, scale
			return o
		}
		killed := whileRestoring(t, c, piped())
		c.EditMap(func(m *cluster.Map) { m.Features = killed.Features })
		must.Get(Run(t.Context(), optionsFor(t, c, part)))
		before := minuteIsWholeTomorrow(c.Map)
		must.Get(Run(t.Context(), piped()))
		if before || !minuteIsWholeTomorrow(c.Map) || complete(t, c) == nil {
			t.Errorf("with the scale %v, the gap has an end after a file: %v, and after a pipe: %v", scale, before, minuteIsWholeTomorrow(c.Map))
		}
	}
}
