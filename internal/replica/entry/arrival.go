package entry

import (
	"cmp"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
)

// LoggedPromptly is how soon after its own time an event must be logged to have arrived then. A live one is logged a moment after it was answered.
const LoggedPromptly = feature.Second

// Arrival returns when a whole event first arrived, given the time of its entry.
func Arrival(e *event.Event, logged int64) int64 {
	if stamp, found := e.Stamp(); found {
		return stamp.Arrived
	} else if logged-e.Time > LoggedPromptly {
		return logged
	}
	return min(e.Time, logged)
}

// DatedRows is Rows with the time of each row's entry. One that has none takes the next entry's, or the log's.
func (l *Reader) DatedRows(from, to uint64, visit func(index uint64, logged int64, row *event.Row) error) error {
	var logged int64
	dated := func(index uint64, row *event.Row) error {
		if logged == 0 {
			logged = cmp.Or(l.TimeAt(index, l.Log.State().Commit), l.Log.State().Time, row.Event.Time)
		}
		return visit(index, logged, row)
	}
	return l.read(&from, l.eachRow(dated), func(each func(shardlog.Entry) error) error {
		if from > to {
			return nil
		}
		return l.Log.ScanAs(host.Urgent, from, to, func(stored shardlog.Entry) error {
			logged = timeOf(stored)
			return each(stored)
		})
	})
}
