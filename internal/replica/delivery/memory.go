package delivery

import (
	"cmp"
	"time"
)

// longestShortage is how long one replica may hold an import up, in case its disk hangs.
const longestShortage = 30 * time.Second

// NoteImported follows an entry of imported rows.
func (q *Inbox) NoteImported() { q.importedAt = q.Host.Now() }

// ShortOfMemory reports that more of an import could fill this replica's memory, which would stop its log for live rows too.
// While the shard has no requests, it hurries its recomputes.
func (q *Inbox) ShortOfMemory() bool {
	now := q.Host.Now()
	importing := q.importedAt != 0 && now-q.importedAt < ImportRest.Timeout()
	if q.Views == nil || !q.Views.ShortOfMemory(importing && now-q.Unlogged.LastArrival() > time.Second) {
		q.shortSince = 0
		return false
	}
	q.shortSince = cmp.Or(q.shortSince, now)
	return now-q.shortSince < longestShortage
}
