package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
)

const laterFeatures = `
  - { name: pair_spend_24h, events: [auth], by: [merchant, card], window: 24h, sum: amount }
  - { name: tills_5m, events: [auth], by: [card], window: 5m, distinct: till }
`

func TestBackfilling(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	var sessions []*session
	for i, way := range interfaces {
		s := newSession(t, cluster, way.connect(t, cluster.Nodes[i%len(cluster.Nodes)].Addr))
		s.send(s.auth(fields{"merchant": "m", "amount": "100"}).at(ago(5 * time.Hour)))
		sessions = append(sessions, s)
	}
	text, err := os.ReadFile("testdata/features.yaml")
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "features.yaml")
	if err := os.WriteFile(file,
		[]byte(strings.Replace(string(text), "fields:", "fields:\n  till: key", 1)+laterFeatures), 0o600); err != nil {
		t.Fatal(err)
	}
	if result := devtest.Run(t, "features", "apply", file, "--addr", cluster.Nodes[0].Addr); result.Code != 0 {
		t.Fatalf("%+v", result)
	}
	for i, s := range sessions {
		t.Run(interfaces[i].name, func(t *testing.T) {
			s.T = t
			s.aFeatureIsOKOnlyWithItsWholeWindow()
		})
	}
}

func (s *session) aFeatureIsOKOnlyWithItsWholeWindow() {
	devtest.Eventually(s, func() error {
		if f, _ := s.readCard().Feature("tills_5m"); f.Reason != client.Backfilling || f.Progress == 0 {
			return fmt.Errorf("a feature of a new field should tell how much of its window is covered: %+v", f)
		}
		return nil
	})
	s.expect(s.send(s.auth(fields{"merchant": "m", "amount": "7", "till": "t"})),
		want{"pair_spend_24h": 107, "spend_24h": 107, "tills_5m": client.Backfilling})
}
