package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
)

func TestTopShowsEveryKindOfKeyWithItsExportedHashAndIDs(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 3, Features: featureFile(t, `
fields: {device: key, ip: ip, shop: label}
features:
  - {name: by_device, events: login, by: device, window: 1h}
  - {name: by_ip, events: login, by: ip, window: 1h}
  - {name: by_shop, events: login, by: [device, shop], window: 1h}`)})
	expectOutput(t, c, "top", 0, "No key was busy")
	expectOutput(t, c, "top country", 1, "the keys have device, ip, shop")
	expectOutput(t, c, "top --limit 101", 1, "limit must be")
	go func() {
		for n := 0; t.Context().Err() == nil; n++ {
			body := fmt.Sprintf(`{"id": "try\u001b%d", "type": "login", "fields": {"device": "bot-%d", "ip": "192.0.2.7", "shop": "s 1"}}`, n, n%2)
			if response, err := http.Post("http://"+c.Nodes[1].Addr+"/v1/events", "", strings.NewReader(body)); err == nil {
				_ = response.Body.Close()
			}
		}
	}()
	var top admin.Top
	for ctx := devtest.Context(t); len(top.Keys) < 3 && ctx.Err() == nil; {
		if result := devtest.Run(t, "top", "--json", "--limit", "1", "--addr", c.Nodes[0].Addr); result.Code == 0 { // a shard may be electing
			must.Succeed(t, json.Unmarshal([]byte(result.Stdout), &top))
		}
	}
	exported := expectOutput(t, c, "export events", 0)
	var kinds []string
	for _, k := range top.Keys {
		kinds = append(kinds, k.Kind())
		if !strings.Contains(exported, fmt.Sprintf(`%q:%q`, k.By[0], k.Key[0])) || !strings.HasPrefix(k.IDs[0], "try") || k.PerSecond == 0 {
			t.Errorf("%+v matches no exported event", k)
		}
	}
	if slices.Sort(kinds); !slices.Equal(kinds, []string{"device", "device + shop", "ip"}) {
		t.Errorf("got %+v", top)
	}
	if text := expectOutput(t, c, "top shop", 0, "|s 1 ", `"try\x1b`); strings.Contains(text, "\nip ") {
		t.Errorf("a kind without the field is shown:\n%s", text)
	}
}
