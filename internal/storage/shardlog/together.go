package shardlog

import "sort"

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
