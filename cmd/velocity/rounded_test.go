package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// Lua's cjson writes 14 digits, so this is both 4000123456789011 and 4000123456789029.
const roundedKey = "4.000123456789e+15"

func TestARoundedNumberIsNoKeyOnAnyWayIn(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	const fields, cause = `"fields":{"card":` + roundedKey + `}`, "may have been rounded"
	event := fmt.Sprintf(`{"id":"a","type":"auth","time":%d,%s}`, time.Now().UnixMilli(), fields)
	node, proxy := c.Nodes[0].Addr, devtest.StartProxy(t, c, "client").Addr
	for url, body := range map[string]string{
		node + "/v1/events": event, node + "/v1/counts": "{" + fields + "}", node + "/v1/admin/erase": "{" + fields + "}",
		proxy + "/v1/events": event, proxy + "/v1/counts": "{" + fields + "}",
	} {
		response, err := http.Post("http://"+url, "", strings.NewReader(body))
		must.Succeed(t, err)
		reply := string(must.Get(io.ReadAll(response.Body)))
		must.Succeed(t, response.Body.Close())
		if !strings.Contains(reply, cause) {
			t.Errorf("%s answered %s", url, reply)
		}
	}
	path := filepath.Join(t.TempDir(), "events.jsonl")
	must.Succeed(t, os.WriteFile(path, []byte(event), 0o600))
	expectOutput(t, c, "import --rejects "+path+".rejected "+path, 1, cause)
	backtest := devtest.Run(t, "backtest", "--features", "../../internal/ops/backtest/testdata/features.yaml", "-o", path+".csv", path)
	if !strings.Contains(backtest.Stderr, cause) {
		t.Errorf("a backtest gave %+v", backtest)
	}
	if got := explanation(t, c, "card_auths_30d card=4000123456789000"); got.TotalEvents != 0 {
		t.Errorf("another card got the event: %+v", got)
	}
}
