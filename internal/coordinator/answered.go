package coordinator

// Unanswered reports that a call has ended without the word of some shard's majority. With that word, the call's
// definitions were not outdated, and its as_of was within the replicas' tolerance.
func (c *Call) Unanswered() bool { return c.unresolved > 0 }
