package entry

import (
	"cmp"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/storage/shardlog"
)

// loggedPromptly is how soon after its own time an event without a stamp must be logged to have arrived then. A live one is logged a moment after it was answered.
const loggedPromptly = feature.Second

// Arrival returns when a whole event first arrived, given the time of its entry.
func Arrival(e *event.Event, logged int64) int64 {
	if stamp, found := e.Stamp(); found && stamp.Arrived != event.WhenLogged {
		return stamp.Arrived
	} else if found || logged-e.Time > loggedPromptly {
		return logged
	}
	return min(e.Time, logged)
}

// A DatedVisitor takes a row with the time of its entry. One that has none takes the next entry's, or the log's.
type DatedVisitor func(index uint64, logged int64, row *event.Row) error

// DatedRows is Rows with those times.
func (l *Reader) DatedRows(from, to uint64, visit DatedVisitor) error {
	return l.readDated(&from, visit, func(each func(shardlog.Entry) error) error { return l.Log.Scan(from, to, each) })
}

// RowsWith is DatedRows for only the entries that have an identifier, in a few short spans that are in order. It may shorten those.
func (l *Reader) RowsWith(identifier event.Hash, spans []shardlog.Span, pace func(), visit DatedVisitor) error {
	var next uint64
	return l.readDated(&next, visit, func(each func(shardlog.Entry) error) error {
		for i := range spans {
			spans[i].From = max(spans[i].From, next)
		}
		return l.Log.ScanFor(identifier.Append(nil), spans, pace, each)
	})
}

func (l *Reader) readDated(next *uint64, visit DatedVisitor, read func(each func(shardlog.Entry) error) error) error {
	var logged int64
	dated := func(index uint64, row *event.Row) error {
		if logged == 0 {
			logged = cmp.Or(l.TimeAt(index, l.Log.State().Commit), l.Log.State().Time, row.Event.Time)
		}
		return visit(index, logged, row)
	}
	return l.read(next, l.eachRow(dated), func(each func(shardlog.Entry) error) error {
		return read(func(stored shardlog.Entry) error {
			logged = TimeOf(stored)
			return each(stored)
		})
	})
}
