package shardlog

import (
	"bytes"
	"sort"
)

// sharedReadSize has work enough to be worth waking other threads for.
const sharedReadSize = 4 * readSize

type unpackedBlock struct {
	buf, entries []byte
	intact       bool
}

// sharesUnpacking reports a scan of a segment that needs every block, and isn't meant to give way to all other work.
func (s *scanner) sharesUnpacking() bool {
	return s.hurried && s.file.segment && s.log.options.Share != nil
}

// unpackTogether unpacks the blocks that a window has whole, from its start on, for unwrap to return.
func (s *scanner) unpackTogether(window []byte, marks []mark) {
	start := marks[0].offset
	count := sort.Search(len(marks), func(i int) bool { return marks[i].offset+marks[i].size > start+int64(len(window)) })
	for len(s.blocks) < count {
		s.blocks = append(s.blocks, unpackedBlock{})
	}
	s.unpacked = s.blocks[:count]
	blocks, apart := s.unpacked, scanner{log: s.log, file: s.file} // so that s stays off the heap
	s.log.options.Share(count, func(i int) {
		b, m := &blocks[i], marks[i]
		b.entries, b.intact = apart.unwrapInto(&b.buf, window[m.offset-start:][:m.size], m)
	})
}

// ScanFor is Scan for only the entries that have some bytes, which the Codec must keep together. It unpacks no block without them.
// It searches the spans side by side, calling pace after each, and holds what it finds until it has visited all in order.
func (l *Log) ScanFor(sought []byte, spans []Span, pace func(), visit func(Entry) error) error {
	found, failures := make([][]Entry, len(spans)), make([]error, len(spans))
	l.share(len(spans), func(i int) {
		s := scanner{log: l, fs: l.fs, next: spans[i].From, sought: sought, visit: func(e Entry) error {
			e.Data = bytes.Clone(e.Data)
			found[i] = append(found[i], e)
			return nil
		}}
		failures[i] = s.run(spans[i].To)
		pace()
	})
	for i, entries := range found {
		for _, e := range entries {
			if err := visit(e); err != nil {
				return err
			}
		}
		if failures[i] != nil {
			return failures[i]
		}
	}
	return nil
}

func (l *Log) share(tasks int, do func(task int)) {
	if l.options.Share != nil {
		l.options.Share(tasks, do)
		return
	}
	for task := range tasks {
		do(task)
	}
}
