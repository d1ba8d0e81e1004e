package replica

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/files"
)

// copyOwner is the replica as its lender and borrower see it.
type copyOwner struct{ r *Replica }

func (o copyOwner) Tombstones() event.Sequence { return o.r.state.Tombstones.Sequence() }
func (o copyOwner) Swept() []byte              { return o.r.eraser.SweptRecord() }

func (o copyOwner) Sound() bool {
	return o.r.lifecycle.damage.err == nil && !o.r.comparer.Suspect() && !o.r.core.Counters.Retired()
}

func (o copyOwner) Install(c *files.Copy) {
	o.r.lifecycle.opener.Repair.Copy = c
	o.r.lifecycle.close()
}
