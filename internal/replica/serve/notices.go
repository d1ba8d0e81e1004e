package serve

// A noticeBatch lets the writes that share a sync of the write-ahead log also share a notice, which leaves as that sync begins.
// Each notice costs the loop a system call for each peer, and another at that peer.
//
// The delay costs a write nothing. It is answered only once two replicas have synced it, and each of those has by then
// given its notice a whole sync to arrive. See journal/one-notice-for-each-sync.md.
type noticeBatch struct {
	// These are positions in the write-ahead log: the end of the last write that was held, and of the last that was listed.
	held, listed uint64
	hurried      bool
}

// hurry lets the next notice leave at once. That is for a read, which waits for no sync, and for a disk that may be slow.
func (n *noticeBatch) hurry() { n.hurried = true }

// waiting reports that some writes have yet to be listed.
func (n *noticeBatch) waiting() bool { return n.held > n.listed }

// take reports whether a notice may leave, now that the write-ahead log is durable up to a position.
func (n *noticeBatch) take(synced uint64) (due bool) {
	if !n.hurried && synced < n.listed {
		return false
	}
	n.listed, n.hurried = n.held, false
	return true
}
