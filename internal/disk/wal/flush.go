package wal

import (
	"fmt"
	"slices"

	"example.com/velocity/internal/disk/frame"
	"example.com/velocity/internal/host"
)

const maxUnusedGroups = 3

func (l *Log) wakeFlusherLocked() {
	if !l.flushing {
		l.flushing = true
		l.cfg.Host.Go(host.Urgent, l.flush)
	}
}

// flush writes one group. It starts the next flush before it runs callbacks, so that they don't keep the disk waiting.
func (l *Log) flush() {
	g := l.writeGroup()

	l.mu.Lock()
	defer l.mu.Unlock()
	l.finished = append(l.finished, g)
	l.flushing = false
	if l.filling.bytes > 0 || len(l.filling.callbacks) > 0 || l.err == nil && l.files.freedBy(l.released) {
		l.wakeFlusherLocked()
	}
	l.wakePreparerLocked()
	if !l.reporting {
		l.reportLocked()
	}
}

// writeGroup takes the group that was filling, and returns it with its outcome.
func (l *Log) writeGroup() *group {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()

	l.mu.Lock()
	g := l.filling
	l.filling = l.emptyGroupLocked()
	if g.err = l.err; g.err != nil {
		l.mu.Unlock()
		return g
	}
	l.writing = g
	target := l.placeLocked(g, l.end-uint64(g.bytes))
	l.mu.Unlock()

	if err := g.writeTo(target); err != nil {
		g.err = fmt.Errorf("write-ahead log: %w", err)
	} else if l.cfg.Synced != nil {
		l.cfg.Synced(g.end())
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = nil
	if g.err != nil {
		l.failLocked(g.err)
	} else {
		l.files.noteSynced(g.end(), g.released)
	}
	return g
}

// placeLocked gives a group its positions and its slot.
func (l *Log) placeLocked(g *group, start uint64) slot {
	g.start = start
	g.released = min(l.released, g.end())
	return l.files.reserve(int64(frame.Padded(len(g.buf))), l.cfg.Host.Now())
}

// reportLocked runs the callbacks of finished groups until none is left. It lets go of the lock meanwhile.
func (l *Log) reportLocked() {
	l.reporting = true
	for len(l.finished) > 0 {
		g := l.finished[0]
		l.finished = slices.Delete(l.finished, 0, 1)
		l.runCallbacksUnlocking(g)
		if len(l.unused) < maxUnusedGroups && cap(g.buf) <= maxKeptBuffer {
			g.reset()
			l.unused = append(l.unused, g)
		}
	}
	l.reporting = false
}

func (l *Log) runCallbacksUnlocking(g *group) {
	l.mu.Unlock()
	defer l.mu.Lock()
	for _, done := range g.callbacks {
		done(g.err)
	}
}

func (l *Log) emptyGroupLocked() *group {
	last := len(l.unused) - 1
	if last < 0 {
		return newGroup()
	}
	g := l.unused[last]
	l.unused = l.unused[:last]
	return g
}
