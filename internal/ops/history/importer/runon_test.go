package importer

import (
	"strings"
	"testing"
)

func TestACellThatRunsOnIntoTheNextFilesTitleIsRejected(t *testing.T) {
	t.Parallel()
	file := func(title, device string) string {
		return title + "\nid,type,time,device\n" + device + ",auth," + stamp + "," + device
	}
	for between, runsOn := range map[string]bool{"": true, "\n": false} {
		_, messages := load(t, file("Report for February", "Reporter")+between+file("Report for March", "d2"), Reading{})
		if strings.Contains(messages, ":3: the last cell may end in the title") != runsOn {
			t.Errorf("with %q between the files, got %q", between, messages)
		}
	}
	sound := file("Report for March", "Reporter") + "\nb,auth," + stamp + ",Reports\n,,,\n"
	if events, messages := load(t, sound, Reading{}); len(events) != 2 || messages != "" {
		t.Errorf("of a sound file, %d events were stored: %s", len(events), messages)
	}
}

func TestNoMessageRepeatsARowThatItsHeaderRunsInto(t *testing.T) {
	t.Parallel()
	_, messages := load(t, "id,type,time,card"+"a,auth,"+stamp+",tok_visa\n", Reading{})
	if strings.Contains(messages, "tok_visa") || !strings.Contains(messages, "[4 5 6 7]") {
		t.Error(messages)
	}
}
