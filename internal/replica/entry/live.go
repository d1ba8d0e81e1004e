package entry

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/wire"
)

// RowsOf is Rows for one entry. A row is live if it came in a caller's frame, and not by an import or from another shard.
func (l *Reader) RowsOf(index uint64, visit func(row *event.Row, live bool) error) error {
	var live bool
	eachRow := l.eachRow(func(_ uint64, row *event.Row) error { return visit(row, live) })
	return l.scan(host.Urgent, index, index, func(index uint64, f *Frame) error {
		live = f.ID != wire.FrameID{}
		return eachRow(index, f)
	})
}
