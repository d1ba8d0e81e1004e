package importer

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A piece is some of the three rows of an export.
type piece struct {
	own, older bool // of the cluster that imports it, and as an earlier release wrote it
	from, to   int
}

// addUp reports whether some pieces are whole exports with totals, and nothing else.
func addUp(pieces []piece) bool {
	copies := map[bool][3]int{}
	for _, p := range pieces {
		rows := copies[p.own]
		for i := p.from; i < p.to; i++ {
			rows[i]++
		}
		copies[p.own] = rows
	}
	for _, rows := range copies {
		if rows[0] != rows[1] || rows[1] != rows[2] {
			return false
		}
	}
	return !slices.ContainsFunc(pieces, func(p piece) bool { return p.older })
}

func pairsOfPieces() (pairs [][]piece) {
	var pieces []piece
	for _, own := range []bool{false, true} {
		pieces = append(pieces, piece{own, true, 0, 3})
		for _, rows := range [][2]int{{0, 3}, {0, 1}, {1, 2}, {1, 3}} {
			pieces = append(pieces, piece{own, false, rows[0], rows[1]})
		}
	}
	for _, first := range pieces {
		pairs = append(pairs, []piece{first})
		for _, second := range pieces {
			pairs = append(pairs, []piece{first, second})
		}
	}
	return pairs
}

// A scene is a cluster with an export of its own and one of another's.
type scene struct {
	*historytest.Cluster
	exports map[bool][]string
}

func newScene(t *testing.T) scene {
	t.Helper()
	c, other := startWithRows(t, 3), historytest.Start(t, "secret")
	must.Get(Run(t.Context(), optionsFor(t, other, strings.ReplaceAll(manyRows(3), "\ne", "\nother"))))
	return scene{c, map[bool][]string{true: exportedLines(t, c), false: exportedLines(t, other)}}
}

func (s scene) texts(files [][]piece) []string {
	texts := make([]string, len(files))
	for i, file := range files {
		for _, p := range file {
			text := strings.Join(s.exports[p.own][p.from:p.to], "")
			if p.older {
				text = totals.ReplaceAllString(text, "")
			}
			texts[i] += text
		}
	}
	return texts
}

// check imports the files, and then has --complete close the gap: first without naming them, and then with.
func (s scene) check(t *testing.T, files [][]piece, piped bool) error {
	t.Helper()
	before, pieces, texts := s.Map.Features, slices.Concat(files...), s.texts(files)
	defer s.EditMap(func(m *cluster.Map) { m.Features = before })
	o := optionsFor(t, s.Cluster, texts...)
	if piped { // with a scale, it may load as it comes
		o.Files, o.Reading.Scale = []string{pipeOf(t, texts[0])}, map[string]int{"amount": 0}
	}
	var unflagged atomic.Bool
	s.Fault = func(cluster.NodeID) error {
		unflagged.CompareAndSwap(false, !waits(t, s.Cluster))
		return nil
	}
	must.Get(Run(t.Context(), o))
	own := addUp(pieces) && !slices.ContainsFunc(pieces, func(p piece) bool { return !p.own })
	if unflagged.Load() != own || waits(t, s.Cluster) == own {
		return fmt.Errorf("rows came before any gap: %v, and the hour waits: %v", unflagged.Load(), waits(t, s.Cluster))
	}
	if err := complete(t, s.Cluster); (err == nil) != addUp(pieces) || waits(t, s.Cluster) == addUp(pieces) {
		return fmt.Errorf("--complete without the files gave: %w", err)
	}
	o = optionsFor(t, s.Cluster, texts...)
	o.Complete = true
	if _, err := Run(t.Context(), o); (err == nil) != addUp(pieces) || waits(t, s.Cluster) == (err == nil) {
		return fmt.Errorf("--complete with the files gave: %w", err)
	}
	return nil
}

func TestOnlyTotalsVouchForAnyTwoPiecesOfExports(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for _, way := range []string{"apart", "joined", "piped"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newScene(t)
			for _, pair := range pairsOfPieces() {
				files := [][]piece{pair}
				if way == "apart" {
					files = slices.Collect(slices.Chunk(pair, 1))
				}
				if err := s.check(t, files, way == "piped"); err != nil {
					t.Errorf("%+v: %v", pair, err)
				}
			}
		})
	}
}
