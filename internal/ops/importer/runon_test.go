package importer

import (
	"strings"
	"testing"
)

func TestNoMessageRepeatsARowThatItsHeaderRunsInto(t *testing.T) {
	t.Parallel()
	_, messages := load(t, "id,type,time,card"+"a,auth,"+stamp+",tok_visa\n", Reading{})
	if strings.Contains(messages, "tok_visa") || !strings.Contains(messages, "[4 5 6 7]") {
		t.Error(messages)
	}
}
