package shard

import "example.com/velocity/internal/counts"

// HotKeys returns the n busiest keys. A replica that is catching up has none, since it applies faster than events came.
func (r *Replica) HotKeys(n int) []counts.HotKey {
	r.Lock()
	defer r.Unlock()
	if !r.serving || r.store == nil {
		return nil
	}
	return r.store.HotKeys(n)
}
