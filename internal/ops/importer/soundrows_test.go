package importer

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/testing/historytest"
)

func TestOnlyAJSONTimeMayHaveAnExponent(t *testing.T) {
	t.Parallel()
	const body = `{"id":"a","type":"auth","time":%v,"fields":{"card":"c"}}`
	millis := time.Now().UnixMilli()
	want, _ := load(t, fmt.Sprintf(body, millis), Reading{})
	if got, messages := load(t, fmt.Sprintf(body, float64(millis)), Reading{}); len(got) != 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, not %v: %s", got, want, messages)
	}
	if _, messages := load(t, fmt.Sprintf("id,type,time,card\na,auth,%.5E,c\n", float64(millis-1e8)), Reading{}); messages == "" {
		t.Error("a time that a spreadsheet has rounded was loaded")
	}
	if events, _ := load(t, fmt.Sprintf(body, fmt.Sprintf(`"%.5E"`, float64(millis-1e8))), Reading{}); len(events) != 0 {
		t.Error("a rounded time was loaded from a JSON string")
	}
}

func TestALastCellMayHoldAWordOfTheTitle(t *testing.T) {
	t.Parallel()
	const header = "id,type,time,device\n"
	for title, device := range map[string]string{"sep=,": "joseph", "auth log": "auth", "Report": "dailyReport"} {
		joined := title + "\n" + header + "a,auth," + stamp + "," + device + "\n" + header + "b,auth," + stamp + ",d\n"
		if events, messages := load(t, joined, Reading{Source: source.Options{Joined: true}}); len(events) != 2 || messages != "" {
			t.Errorf("below %q, %d events were stored: %s", title, len(events), messages)
		}
	}
}

func TestAPipeLosesNoRowWithSeparatorsInItsCells(t *testing.T) {
	t.Parallel()
	const rows = 30_000
	o := optionsFor(t, historytest.Start(t, "secret"))
	o.Files = []string{pipeOf(t, "id,type,time,device,card\n"+strings.Repeat("a,auth,"+stamp+",Mozilla/5.0 (X11; Linux),r1;r7\n", rows))}
	o.Reading = Reading{}.scaled(0)
	if report, err := Run(t.Context(), o); err != nil || report.Loaded != rows {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestAMissingLastLineEndIsReportedAndRefusedWithComplete(t *testing.T) {
	t.Parallel()
	cut := "id,type,time,card,amount\na,auth," + stamp + ",c,12"
	for content, reported := range map[string]int{cut: 1, gzipped(cut): 1, cut + "00\n": 0, strings.TrimSpace(line("a", `"card":"c"`)): 0} {
		c := historytest.Start(t, "secret")
		o := optionsFor(t, c, content)
		o.Complete = true
		if _, err := Run(t.Context(), o); reported == 0 && err != nil || reported == 1 && (!errors.Is(err, source.ErrNoLastLineEnd) || len(c.Log()) > 0) {
			t.Errorf("%q with --complete: %d rows were stored: %v", content, len(c.Log()), err)
		}
		o.Complete = false
		if report, err := Run(t.Context(), o); err != nil || report.Loaded != 1 || len(report.NoLastLineEnd) != reported {
			t.Errorf("%q: got %+v, %v", content, report, err)
		}
	}
}
