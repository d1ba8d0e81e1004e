package maps

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// A node that starts from its settings alone has guessed its id and the number of shards, and can't tell whose files it has.
// So it opens only its control replica until it has a map with the cluster's id, and has checked the write-ahead log against that.

// A WrongGuessError says that the node must start again from its cluster's map.
type WrongGuessError struct{ Map *cluster.Map }

func (*WrongGuessError) Error() string {
	return "the cluster gives this node another id, or has another number of shards, than its settings make"
}

// settle moves from a provisional map to the cluster's.
func (k *Keeper) settle(m *cluster.Map) {
	own, h := k.current(), k.config.Host
	if m.Cluster != own.Cluster || m.Fingerprint != own.Fingerprint {
		return
	}
	if self := m.Node(k.config.Self); self == nil || self.Name != own.Node(k.config.Self).Name || m.FirstShards != own.FirstShards {
		k.config.Halt(&WrongGuessError{m})
		return
	}
	if pending := k.settling; pending != nil {
		if m.Follows(pending) {
			k.settling = m
		}
		return
	}
	k.settling = m
	h.Go(host.Urgent, func() {
		err := k.config.Node.LabelFolder(m)
		h.After(0, func() {
			if err != nil {
				k.config.Halt(err)
			} else {
				k.moveTo(k.settling)
			}
		})
	})
}
