package counters

// unstreamed adds up memory that log entries take until the stream has passed them.
type unstreamed struct {
	bytes   int64
	entries []entryBytes
}

type entryBytes struct {
	index uint64
	bytes int64
}

// add takes entries in order.
func (u *unstreamed) add(index uint64, bytes int64) {
	if bytes > 0 {
		u.bytes, u.entries = u.bytes+bytes, append(u.entries, entryBytes{index, bytes})
	}
}

func (u *unstreamed) dropThrough(position uint64) {
	for len(u.entries) > 0 && u.entries[0].index <= position {
		u.bytes, u.entries = u.bytes-u.entries[0].bytes, u.entries[1:]
	}
}
