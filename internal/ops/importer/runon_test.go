package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func TestNoMessageRepeatsARowThatItsHeaderRunsInto(t *testing.T) {
	t.Parallel()
	_, messages := load(t, "id,type,time,card"+"a,auth,"+stamp+",tok_visa\n", Reading{})
	if strings.Contains(messages, "tok_visa") || !strings.Contains(messages, "[4 5 6 7]") {
		t.Error(messages)
	}
}

func TestAnUndeclaredNameReachesNoMessageOrFile(t *testing.T) {
	t.Parallel()
	for content, number := range map[string]string{
		"id,type,time,tok_visa\na,auth,NOW,x\n":              "columns numbered [4]",
		`{"id":"a","type":"auth","time":"NOW","tok_visa":1}`: "values numbered [4]",
		line("a", `"card":"c","tok_visa":1`):                 "fields numbered [2]",
	} {
		o := optionsFor(t, historytest.Start(t, "secret"), withTimes(content))
		report, err := Run(t.Context(), o)
		rejects, _ := os.ReadFile(o.Rejects) // a bad header leaves none
		if said := fmt.Sprint(err, string(must.Get(json.Marshal(report))), string(rejects)); strings.Contains(said, "tok_visa") || !strings.Contains(said, number) {
			t.Errorf("%s gave %s", content, said)
		}
		if undeclared, _ := errors.AsType[source.UndeclaredError](cmp.Or(err, report.Undeclared)); !slices.Equal(undeclared.Names, []string{"tok_visa"}) {
			t.Errorf("%s left the names %q for a terminal", content, undeclared.Names)
		}
	}
}

// The first report lacks its last line end, so its last device reads "d1Report for March".
func TestATitleThatRunsOnFromALastCellLoadsNothing(t *testing.T) {
	t.Parallel()
	const header = "id,type,time,card,device\n"
	const first, second = "Report for February\n" + header + "a,auth,NOW,c1,d1", "Report for March\n" + header + "b,auth,NOW,c2,d2\n"
	storeNothing(t, map[string]valueCase{
		"two reports":   {content: first + second, want: "line 4 is a second header"},
		"a later batch": {content: "Report\n" + manyRows(20_000) + first + second, want: "--joined"},
	})

	c := historytest.Start(t, "secret")
	o := optionsFor(t, c)
	o.Files, o.Reading = []string{pipeOf(t, withTimes(first+second))}, Reading{}.scaled(0)
	if _, err := Run(t.Context(), o); !strings.Contains(fmt.Sprint(err), "--joined") {
		t.Errorf("a pipe gave %v", err)
	}
}

func TestEmptyLinesAboveAHeaderAreNoTitle(t *testing.T) {
	t.Parallel()
	const part = "\r\nid,type,time,card\r\n%s,auth,NOW,c\r\n"
	if events, messages := load(t, withTimes(fmt.Sprintf(part+part, "a", "b")), Reading{}); len(events) != 2 {
		t.Errorf("%d events were stored: %s", len(events), messages)
	}
}
