package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAKeysEventsBeforeTheWindowTakeNoRoomUnlessItsIDsRepeatThem(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	c.Nodes[0].Argv = append(c.Nodes[0].Argv, "--memory=64MiB", "--tiny-memory") // which has room for 10,485 copies
	devtest.Restart(t, c.Nodes[0])
	caller, now := adminOf(c, 0), time.Now()
	store := func(first, count int, at time.Time) {
		var events []string
		for id := range count {
			events = append(events, fmt.Sprintf(`{"id": "e%d", "type": "auth", "time": %d, "fields": {"card": "c"}}`, first+id, at.UnixMilli()))
		}
		devtest.Eventually(t, func() error {
			if status, reply := caller.call(t, "/v1/events/batch?timeout_ms=30000", `{"events": [`+strings.Join(events, ",")+"]}"); status != http.StatusOK {
				return fmt.Errorf("%.200s", reply)
			}
			return nil
		})
	}
	for first := 0; first < 11_000; first += 500 {
		store(first, 500, now.Add(-time.Hour))
	}
	now = time.Now()
	store(10_998, 5, now.Add(50*time.Second)) // two of which are replays
	var report explain.Report
	asked := fmt.Sprintf(`{"feature": "card_auths_1m", "fields": {"card": "c"}, "at": "%d"}`, time.Now().UnixMilli()+1)
	must.Succeed(t, json.Unmarshal([]byte(caller.expect(t, "/v1/explain", asked, http.StatusOK)), &report))
	if report.TotalEvents != 3 {
		t.Errorf("it counts %d events", report.TotalEvents)
	}
}
