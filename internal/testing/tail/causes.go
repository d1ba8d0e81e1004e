package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/platform/timeline"
)

var operationNames = []string{
	timeline.Write: "write", timeline.Read: "read", timeline.Free: "free",
	timeline.SyncFile: "sync", timeline.SyncFolder: "folder", timeline.ChangeName: "name",
}

const (
	// A write of the log meets the steps that run in its first usualWrite. Counting later ones would give the slow writes more of every kind.
	usualWrite = 300 * time.Microsecond
	slowWrite  = time.Millisecond
	// A collection began at most longestCycle before its mark, and its backlog is gone aftermath after it.
	longestCycle, aftermath = 80 * time.Millisecond, 20 * time.Millisecond
)

func began(m timeline.Mark) time.Duration { return m.At - m.Took }
func took(m timeline.Mark) time.Duration  { return m.Took }

// marks returns the nodes' marks of a kind, in the order in which they began.
func (r *run) marks(kind timeline.Kind) (marks []timeline.Mark) {
	for _, p := range r.nodes {
		marks = append(marks, p.during(kind, r.from, r.to)...)
	}
	slices.SortFunc(marks, func(a, b timeline.Mark) int { return cmp.Compare(began(a), began(b)) })
	return marks
}

// describeDisk gives, for each operation of the jobs, its own times and those of the log's writes that met it. The nodes share a disk.
// A write that met several counts for the one that is listed last.
func (r *run) describeDisk() string {
	steps, seconds := r.marks(timeline.DiskStep), (r.to - r.from).Seconds()
	own, met := map[int][]timeline.Mark{}, map[int][]timeline.Mark{}
	for _, step := range steps {
		own[int(step.Subject)] = append(own[int(step.Subject)], step)
	}
	var running []timeline.Mark
	for _, write := range r.marks(timeline.WALWrite) {
		for ; len(steps) > 0 && began(steps[0]) < began(write)+usualWrite; steps = steps[1:] {
			running = append(running, steps[0])
		}
		running = slices.DeleteFunc(running, func(step timeline.Mark) bool { return step.At < began(write) })
		operation := -1
		for _, step := range running {
			operation = max(operation, int(step.Subject))
		}
		met[operation] = append(met[operation], write)
	}
	var text strings.Builder
	for i, name := range append([]string{"none"}, operationNames...) {
		if len(met[i-1]) == 0 {
			continue
		}
		if text.WriteString(" " + name); i > 0 {
			fmt.Fprintf(&text, " %.0f/s %v", float64(len(own[i-1]))/seconds, sampleOf(own[i-1], took))
		}
		writes := sampleOf(met[i-1], took)
		quick, _ := slices.BinarySearch(writes, slowWrite)
		fmt.Fprintf(&text, ": log %.0f/s %v, %.1f slow\n", float64(len(writes))/seconds, writes, float64(len(writes)-quick)/seconds)
	}
	return text.String()
}

// describeCollections gives the share of rows that were slow around the nodes' collections, and the times of all other frames.
func (r *run) describeCollections() string {
	collections := r.marks(timeline.Collection)
	var rows, slow int
	var others []trip
	for _, t := range r.trips {
		rows += t.rows
		if !slices.ContainsFunc(collections, func(m timeline.Mark) bool { return t.sent > m.At-longestCycle && t.sent < m.At+aftermath }) {
			others = append(others, t)
		} else if t.took >= r.slow {
			slow += t.rows
		}
	}
	if len(collections) == 0 || len(others) == 0 {
		return ""
	}
	return fmt.Sprintf("slow rows near a gc %.2g%%, other frames %v\n", 100*float64(slow)/float64(rows), times(others))
}
