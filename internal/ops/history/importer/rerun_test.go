package importer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/history/export"
	"example.com/velocity/internal/ops/history/historytest"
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

func TestTheSameRowsEndTheGapOfAKilledRestoreHoweverTheyCome(t *testing.T) {
	t.Parallel()
	lines := strings.SplitAfter(exported(t, startWithRows(t, 4), export.Options{}), "\n")
	part, other := lines[0]+lines[1], lines[0]+lines[2]
	for name, way := range map[string]func(o *Options, rows string){
		"in a copy of the file": func(*Options, string) {},
		"in a pipe":             func(o *Options, rows string) { o.Files[1] = pipeOf(t, rows) },
		"in a pipe alone":       func(o *Options, rows string) { o.Files = []string{pipeOf(t, rows)} },
	} {
		for _, scale := range []map[string]int{nil, {"amount": 0}} {
			c := historytest.Start(t, "secret")
			options := func(rows string) Options {
				o := optionsFor(t, c, sampleCSV, rows)
				o.Reading.Scale = scale
				way(&o, rows)
				return o
			}
			killed := whileRestoring(t, c, options(part))
			c.EditMap(func(m *cluster.Map) { m.Features = killed.Features })
			for _, rows := range []string{other, part} {
				if must.Get(Run(t.Context(), options(rows))); minuteIsWholeTomorrow(c.Map) != (rows == part) {
					t.Errorf("%s, with the scale %v and the same rows: %v, the gap has an end: %v", name, scale, rows == part, rows != part)
				}
			}
		}
	}
}
