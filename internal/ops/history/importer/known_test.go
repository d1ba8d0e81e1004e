package importer

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugSomeMistakenFilesLoadWithoutAWord(t *testing.T) {
	t.Parallel()
	first := "id,type,time,card,device\na,auth," + stamp + ",c1,d1"
	second := "\nb,auth," + stamp + ","
	meant, messages := load(t, first+second+"007,d2\n", Reading{})
	if messages != "" {
		t.Fatal(messages)
	}
	for bug, content := range map[string]string{
		"a joined part has no header, and another order": first + second + "d2,007\n",
		"a title runs on from the last cell":             first + "Report for March\nid,type,time,card,device" + second + "007,d2\n",
		"a key has lost its leading zeros":               first + second + "7,d2\n",
	} {
		var broken error
		if events, messages := load(t, content, Reading{}); messages == "" && !reflect.DeepEqual(events, meant) {
			broken = errors.New("other events were stored")
		}
		knownbug.Shows(t, bug, broken)
	}
}

func TestKnownBugAMessageRepeatsAnIdentifierThatStandsInTheHeader(t *testing.T) {
	t.Parallel()
	var broken error
	if _, messages := load(t, "id,type,time,tok_visa\na,auth,"+stamp+",x\n", Reading{}); strings.Contains(messages, "tok_visa") {
		broken = errors.New(messages)
	}
	knownbug.Shows(t, "a column's name is repeated, whatever it is", broken)
}
