package server

import (
	"encoding/xml"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
)

// h2spec tests RFC 7540, which RFC 9113 has replaced. These are the reasons for which a node needn't pass a case.
const (
	sharedPort  = "the port also speaks HTTP/1.1, and answers 400 in that"
	earlyCancel = "gRPC's C core resets the stream of a call that times out before it is sent"
	discarded   = "RFC 9113, section 5.1, lets a server discard frames of a stream that has closed, as it has once the reply has left"
	noPriority  = "RFC 9113 has dropped priorities"
)

var departures = map[string]string{
	"Sends invalid connection preface":                                                      sharedPort,
	"idle: Sends a RST_STREAM frame":                                                        earlyCancel,
	"Sends a RST_STREAM frame on a idle stream":                                             earlyCancel,
	"closed: Sends a DATA frame after sending RST_STREAM frame":                             discarded,
	"closed: Sends a DATA frame":                                                            discarded,
	"half closed (remote): Sends a DATA frame":                                              discarded,
	`Sends a DATA frame on the stream that is not in "open" or "half-closed (local)" state`: discarded,
	"Sends HEADERS frame that depend on itself":                                             noPriority,
	"Sends PRIORITY frame that depend on itself":                                            noPriority,
}

func TestANodePassesH2spec(t *testing.T) {
	t.Parallel()
	h2spec, report := needs.Program(t, "h2spec"), filepath.Join(t.TempDir(), "report.xml")
	host, port, err := net.SplitHostPort(devtest.Start(t, devcluster.Options{Nodes: 1}).Nodes[0].Addr)
	must.Succeed(t, err)
	// This path answers a POST only after its body, so a case's frames all arrive while its stream is open. h2spec exits 1 for the departures.
	output, _ := exec.CommandContext(t.Context(), h2spec, "--host", host, "--port", port, "--path", eventsPath, "--timeout", "10", "--junit-report", report).CombinedOutput()
	var results struct {
		Cases []struct {
			Name    string  `xml:"classname,attr"`
			Failure *string `xml:"failure"`
			Error   *string `xml:"error"`
		} `xml:"testsuite>testcase"`
	}
	must.Succeed(t, xml.Unmarshal(must.Get(os.ReadFile(report)), &results))
	if len(results.Cases) < 145 {
		t.Fatalf("only %d cases ran:\n%s", len(results.Cases), output)
	}
	for _, c := range results.Cases {
		if failed := c.Failure != nil || c.Error != nil; failed && departures[c.Name] == "" {
			t.Errorf("%s: failed", c.Name)
		}
	}
	if t.Failed() {
		t.Logf("%s", output)
	}
}
