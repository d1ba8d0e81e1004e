package importer

import (
	"fmt"
	"reflect"
	"testing"
	"time"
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
		if events, messages := load(t, joined, Reading{}); len(events) != 2 || messages != "" {
			t.Errorf("below %q, %d events were stored: %s", title, len(events), messages)
		}
	}
}
