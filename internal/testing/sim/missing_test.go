package sim

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// stopWithAnEvent stops all nodes, with an event that only the followers have.
func stopWithAnEvent(t *testing.T, logged bool) *stage {
	t.Helper()
	s := newStageOfThree(t)
	s.leader.kill()
	if s.network.hindered = nil; !logged {
		s.network.hinderKind(hindrance{kind: raftMessage})
	}
	s.storeOn(t, s.followers...)
	s.Run(3 * time.Second)
	for _, m := range s.followers {
		m.kill()
	}
	s.network.hindered = nil
	return s
}

// everyPath has a pattern for each file and folder. A salt stands for any.
func everyPath(disk *simfs.FS) (patterns []string) {
	for _, path := range disk.Files(dataDir) {
		if filepath.Ext(path) == ".wal" {
			number, _, _ := strings.Cut(path, "-")
			path = number + "*"
		}
		for ; path != dataDir; path = filepath.Dir(path) {
			patterns = append(patterns, path)
		}
	}
	slices.Sort(patterns)
	return append(slices.Compact(patterns), dataDir+"/wal/*.wal", dataDir+"/map*")
}

func (m *machine) remove(t *testing.T, pattern string) {
	t.Helper()
	for _, path := range append(m.disk.Files(dataDir), pattern) {
		if must.Get(filepath.Match(pattern, path)) {
			must.Succeed(t, m.disk.RemoveAll(path))
			must.Succeed(t, m.disk.SyncDir(filepath.Dir(path)))
		}
	}
}

var partOfALog = regexp.MustCompile(`(wal|shards|/0|control|log|MANIFEST|segment|sealed|\d\*)$`)

// The shard may wait only if a part of a log is missing. The ledger checks each value.
func TestNoMissingFileGivesALowValue(t *testing.T) {
	t.Parallel()
	for _, pattern := range everyPath(stopWithAnEvent(t, true).followers[0].disk) {
		for _, test := range []struct{ logged, reboot bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("%s %+v", pattern, test), func(t *testing.T) {
				t.Parallel()
				s := stopWithAnEvent(t, test.logged)
				for _, m := range s.machines {
					defer func(whole *simfs.FS) {
						m.cutPower()
						m.disk, m.debts = whole, nil
					}(m.disk.Clone())
				}
				for _, m := range s.followers {
					if m.remove(t, pattern); test.reboot {
						m.cutPower()
					}
				}
				s.saboteur.startAll()
				s.Run(3 * time.Second)
				s.readFrom(50*time.Millisecond, s.machines...)
				if s.Run(time.Second); !s.leader.whole() && !partOfALog.MatchString(pattern) {
					t.Errorf("the shard waits for %s", s.leader.status().WaitingFor)
				}
			})
		}
	}
}

func TestAMissingWriteAheadLogIsRememberedWhereverAStartIsStopped(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for step := 0; step < stepsOfAStart; step += 2 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			s := stopWithAnEvent(t, false)
			var right []*simfs.FS
			for i, m := range s.followers {
				right = append(right, m.disk.Clone())
				m.remove(t, dataDir+"/wal")
				m.cutPower()
				m.startAndStopAt(step + i)
				m.cutPower()
			}
			s.mustAskAnOperator(t, right)
		})
	}
}
