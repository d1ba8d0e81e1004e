package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAHashFromAnExportNamesTheSameIdentifierAsItsValue(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	for i := range 5 { // the merchant has the device's value, and so its hash
		body := fmt.Sprintf(`{"id":"e%d","type":"auth","fields":{"card":"c%[1]d","device":"d","merchant":"d","ip":"192.0.2.1","email":"Ann@example.com"}}`, i)
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/events?timeout_ms=20000", body)
	}
	hashes := exportedRows(t, c, "")["e0"].Fields
	device := fmt.Sprint("device=", hashes["device"])
	expectOutput(t, c, "explain device_events_24h --hash "+device, 0, "is 5 as of", `"e4"`)
	expectOutput(t, c, fmt.Sprint("explain device_events_24h --hash ", device, " --at ", time.Now().UnixMilli()), 0, "is 5 as of")
	expectOutput(t, c, "explain device_merchant_auths_7d merchant=d --hash "+device, 0, "is 5 as of")
	expectOutput(t, c, "explain device_events_24h "+device, 0, "is 0 as of", "pass it as --hash device=HEX")
	for arguments, complaint := range map[string]string{
		"--hash device=5b1f":                          "24 hexadecimal digits",
		"--hash devise=5b1f":                          "not declared",
		"--hash amount=5b1f":                          "no identifier",
		"device=d --hash " + device:                   "both by its value and by its hash",
		fmt.Sprintf("--hash %s --hash %[1]s", device): "given twice",
	} {
		expectOutput(t, c, "explain device_events_24h "+arguments, exitFailed, complaint)
		expectOutput(t, c, "erase --yes "+arguments, exitFailed, complaint)
	}
	expectOutput(t, c, "erase --yes --every-field --hash "+device, exitFailed, "can't be erased from every field")

	for path, body := range map[string]string{
		admin.ExplainPath:      `{"feature":"device_events_24h","hashes":{"device":%q}}`, // which any role may call
		admin.Prefix + "erase": `{"hashes":{"device":%q,"device":%[1]q}}`,
	} {
		response, err := c.Admin.Call(t.Context(), c.Nodes[0].Addr, http.MethodPost, path, strings.NewReader(fmt.Sprintf(body, hashes["device"])))
		must.Succeed(t, err)
		must.Succeed(t, response.Body.Close())
		if response.StatusCode != http.StatusBadRequest {
			t.Errorf("%s answered %s with %s", path, body, response.Status)
		}
	}

	byHash := fmt.Sprintf("erase --hash %s --hash email=%s --hash ip=%s", device, hashes["email"], hashes["ip"])
	const byValue = "erase device=d email=ann@example.com ip=192.0.2.1"
	if got, want := expectOutput(t, c, byHash, exitFailed, "from 5 logged events"), expectOutput(t, c, byValue, exitFailed); got != want {
		t.Errorf("the hashes would take\n%s\nand the values\n%s", got, want)
	}
	var ofHashes, ofValues admin.Erasure
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, byHash+" --yes --json", 0)), &ofHashes))
	expectOutput(t, c, "explain device_events_24h --hash "+device, 0, "is 0 as of", "rests on 0 events")
	if left := exportedRows(t, c, "")["e0"].Fields; left["device"] != nil || left["email"] != nil || left["merchant"] != hashes["merchant"] {
		t.Errorf("the event is left with %v", left)
	}
	must.Succeed(t, json.Unmarshal([]byte(expectOutput(t, c, byValue+" --yes --json", 0)), &ofValues))
	if !slices.Equal(ofHashes.Marks, ofValues.Marks) {
		t.Errorf("the hashes made the tombstones %v, and the values %v", ofHashes.Marks, ofValues.Marks)
	}
}
