package shardlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"

	"example.com/velocity/internal/platform/thread"
)

// Append stores entries and a state in one atomic, durable step. The entries are consecutive, and may be none.
// They follow the log's last entry, or replace it from an index above the stored Commit.
// If they span days, a crash may leave the first of them with the former state (days.go).
func (l *Log) Append(entries []Entry, s State) error { return l.append(entries, s, false) }

// AppendInHaste is Append in a fifth of the processor time, and a third more bytes. Many such entries are written again when they are packed.
func (l *Log) AppendInHaste(entries []Entry, s State) error {
	return l.append(entries, s, l.options.ShortOfRoom == nil || !l.options.ShortOfRoom())
}

func (l *Log) append(entries []Entry, s State, haste bool) error {
	return l.change(func(v view) error {
		if err := v.admit(entries, s); err != nil {
			return err
		}
		if !v.columns && l.allowed.Load() >= versionWithColumns && l.options.Codec != nil {
			v.columns = true
			if err := l.commit(v); err != nil { // so that an earlier release refuses the log, and doesn't take it for damaged
				return err
			}
		}
		if max(v.active.size, v.unpacked) >= l.options.FileSize ||
			v.active.size > 0 && s.Time-v.opened >= l.options.FileSpan.Milliseconds() {
			if err := l.roll(v); err != nil {
				return err
			}
			v = *l.view.Load()
		}
		rest, err := l.writeEarlierDays(&v, entries, s, haste)
		if err != nil {
			return err
		}
		return l.write(&v, &batch{seq: v.seq + 1, state: s, entries: rest}, haste)
	})
}

func (v *view) admit(entries []Entry, s State) error {
	if len(s.Meta) > MaxMeta {
		return fmt.Errorf("%w: %d bytes of meta, and the limit is %d", ErrRefused, len(s.Meta), MaxMeta)
	}
	size := 0
	for i, e := range entries {
		if e.Index != entries[0].Index+uint64(i) {
			return fmt.Errorf("%w: entry %d follows entry %d", ErrRefused, e.Index, entries[i-1].Index)
		}
		if len(e.Data) > maxEntrySize {
			return fmt.Errorf("%w: entry %d has %d bytes, and the limit is %d", ErrRefused, e.Index, len(e.Data), maxEntrySize)
		}
		size += maxEntryHead + len(e.Data)
	}
	if size > maxBatchSize {
		return fmt.Errorf("%w: %d bytes at once, and the limit is %d", ErrRefused, size, maxBatchSize)
	}
	if !v.continuedBy(entries) {
		return fmt.Errorf("%w: entry %d, in a log of %d to %d that is committed to %d",
			ErrRefused, entries[0].Index, v.first(), v.last, v.state.Commit)
	}
	return nil
}

// continuedBy reports whether entries leave no gap and replace nothing that is committed.
func (v *view) continuedBy(entries []Entry) bool {
	if len(entries) == 0 {
		return true
	}
	first := entries[0].Index
	return first == v.last+1 || first <= v.last && first > v.state.Commit && first >= v.first()
}

// write stores a batch as one frame, however many writes that takes.
func (l *Log) write(v *view, b *batch, haste bool) error {
	out := newFrameSpool(l.active, v.active.size)
	defer out.release()
	p := l.newPieceWriter(out, v.columns && !haste, thread.Yield)
	defer p.release()
	out.add(b.head())
	for _, e := range b.entries {
		if p.add(e) {
			thread.Yield() // a busy shard's append computes for 10 ms, and whoever waits for the core would wait for the kernel's tick
		}
	}
	p.flush()
	if err := out.finish(v.active.salt); err != nil {
		return err
	}
	b.marks, b.unpacked = p.marks, p.unpacked
	v.record(b, v.active.size, out.end()-v.active.size)
	l.view.Store(v)
	return nil
}

// roll ends the active file with its index, and starts another.
func (l *Log) roll(v view) error { return l.rollAt(v, undated) }

// rollAt takes a log time that follows all the file's entries, if one is known.
func (l *Log) rollAt(v view, logTime int64) error {
	index := encodeIndex(v.marks, v.active.salt)
	out := newSpool(l.active, v.active.size)
	defer out.release()
	out.add(index)
	if err := out.sync(); err != nil {
		return err
	}
	full := v.active
	full.indexOffset, full.size = full.size, full.size+int64(len(index))
	full.time, full.loose = undated, full.loose || v.mostlyWaste() && !l.options.KeepsWaste
	if v.full = append(v.full, full); logTime != undated {
		v.dateAll(logTime)
	}
	return l.startFile(v)
}

// mostlyWaste reports whether padding and states are over half of the active file.
func (v *view) mostlyWaste() bool { return 2*sizeOfMarks(v.marks) < v.active.size }

// startFile commits a view with a new, empty active file.
func (l *Log) startFile(v view) error {
	v.active, v.marks, v.unpacked = file{number: v.active.number + 1, salt: v.nextSalt(), first: v.last + 1}, nil, 0
	handle, err := l.fs.Create(l.path(v.active.name()))
	if err != nil {
		return err
	}
	if l.active != nil {
		err = l.active.Close()
	}
	l.active = handle
	// The file must be durable before the manifest that lists it can be.
	if err := errors.Join(err, handle.Sync(), l.fs.SyncDir(l.dir)); err != nil {
		return err
	}
	return l.commit(v)
}

// nextSalt depends on the log's history, so that a file of the same name from another log is not taken for this one's.
func (v *view) nextSalt() uint64 {
	h := fnv.New64a()
	_, _ = h.Write(appendState(binary.AppendUvarint(binary.AppendUvarint(nil, v.active.salt), v.seq), v.state)) // never fails
	return h.Sum64() | 1
}
