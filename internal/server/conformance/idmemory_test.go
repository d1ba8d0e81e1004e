package conformance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// Only in a cluster that sets id_memory can a window hold two events with one id.
func TestALongGapStartsANewEvent(t *testing.T) {
	t.Parallel()
	features := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(features, append([]byte("id_memory: 24h\n"), must.Get(os.ReadFile("testdata/features.yaml"))...), 0o600))
	for name, shards := range map[string]int{"one shard": 1, "several shards": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devtest.Start(t, devcluster.Options{Shards: shards, Features: features, CloseAfter: time.Second})
			for i, way := range interfaces {
				call := way.connect(t, cluster.Nodes[i%len(cluster.Nodes)].Addr)
				t.Run(way.name, func(t *testing.T) { aLongGapStartsANewEvent(newSession(t, cluster, call)) })
			}
		})
	}
}

func aLongGapStartsANewEvent(s *session) {
	e, oldest := s.auth(nil), ago(24*time.Hour-25*time.Second)
	s.send(e.at(oldest))
	s.expect(s.send(e.at(oldest.Add(24*time.Hour+time.Millisecond))), want{"auths_30d": 2})
	s.recompute()
	s.expect(s.readCard(), want{"auths_30d": 2})

	s.send(e.at(ago(12 * time.Hour))) // within the id memory of both, so all three are one
	s.recompute()
	s.expect(s.readCard(), want{"auths_30d": 1})
}
