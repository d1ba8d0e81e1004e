package backtest

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/must"
)

const exportedFrom = 1_799_143_200_000

// exportOf returns the lines of an export. Its four rows are dated a second apart, and arrived after 0, 1, 5 and 9 s.
func exportOf(note transfer.ExportNote) (lines []string) {
	note.Counted, note.Kinds = true, map[string]string{"card": "key"}
	for i, arrived := range []int{0, 1000, 5000, 9000} {
		row := map[string]any{
			"id": fmt.Sprint(i), "type": "auth", "time": exportedFrom + i*1000, "arrived": exportedFrom + arrived,
			"fields": map[string]string{"card": strings.Repeat("a", 24)}, "hashed": "f",
		}
		if i == 3 {
			note.Total = new(transfer.Total)
			note.Total.Rows = 4
		}
		if i%3 == 0 {
			row["export_note"] = string(must.Get(json.Marshal(note)))
		}
		lines = append(lines, string(must.Get(json.Marshal(row)))+"\n")
	}
	return lines
}

func countingAuths(t *testing.T, lines []string) *Backtest {
	b := prepared(t, CSV, strings.Join(lines, ""))
	b.Features = must.Get(featurefile.Parse("", []byte(`{fields: {card: key}, features: [{name: auths, events: auth, by: card, window: 1h}]}`)))
	return b
}

func TestARowGetsNoValueIfTheExportMayLackEventsThatCameBeforeIt(t *testing.T) {
	t.Parallel()
	for want, note := range map[string]transfer.ExportNote{
		"1,2,3,4,": {AsOf: exportedFrom + 9000},
		"1,2,3,,":  {AsOf: exportedFrom + 8000}, // the last came during the export
		"1,,,,":    {AsOf: exportedFrom + 9000, Selection: true, WholeUntil: exportedFrom + 999},
		"1,2,,,":   {AsOf: exportedFrom + 9000, Selection: true}, // as release 0.6 wrote it
	} {
		b, got := countingAuths(t, exportOf(note)), ""
		for _, line := range strings.Fields(outputOf(t, b))[1:] {
			got += strings.Split(line, ",")[2] + ","
		}
		if blank := int64(8 - len(got)); got != want || b.Unsupported() != blank {
			t.Errorf("got %s, not %s, with %d rows reported", got, want, b.Unsupported())
		}
	}
}

func TestAPartOfAnExportWithoutEitherNoteIsRefused(t *testing.T) {
	t.Parallel()
	whole := exportOf(transfer.ExportNote{AsOf: exportedFrom + 9000})
	for _, lines := range [][]string{whole[1:3], append(whole[:4:4], whole[1:3]...)} {
		b := countingAuths(t, lines)
		if _, err := b.Run(t.Context(), io.Discard); !strings.Contains(fmt.Sprint(err), "--ignore export_note") {
			t.Errorf("%d rows gave %v", len(lines), err)
		}
		b.Reading.Source.Ignore = []string{"export_note"}
		outputOf(t, b)
	}
}
