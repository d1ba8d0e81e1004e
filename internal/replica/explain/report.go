// Package explain works out which events make up one figure, from a key's copies in its shard's log.
package explain

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
)

// A Path is the part of a replica that holds an event's contribution.
type Path string

// The paths.
const (
	Batch  Path = "batch"
	Stream Path = "stream"
	Inline Path = "inline"
)

// Positions are the last log entries that each path has reached.
type Positions struct {
	Batch   uint64 `json:"batch"`
	Stream  uint64 `json:"stream"`
	Applied uint64 `json:"applied"`
}

// A Report explains one feature of one key. A value is nil if there is none: an extreme of no events, a sum past 64 bits,
// or a same that was given no member.
type Report struct {
	Feature     string    `json:"feature"`
	AsOf        time.Time `json:"as_of"`
	WindowStart time.Time `json:"window_start"`
	BucketMS    int64     `json:"bucket_ms"` // zero for a lifetime

	Value     *int64 `json:"value"`     // as the replica serves it
	Recounted *int64 `json:"recounted"` // what the buckets come to
	Matches   bool   `json:"matches"`

	// These are as in a reply. The value is stale if the cluster knows that it may lack events.
	Status answer.Status `json:"status"`
	Reason answer.Reason `json:"reason,omitempty"`
	AgeMS  int64         `json:"age_ms,omitempty"`

	Node      string    `json:"node"`
	Shard     uint16    `json:"shard"`
	Positions Positions `json:"positions"`

	Scored *Scored `json:"scored,omitempty"` // if just one event arrived at the earlier time that was asked for
	Reply  *Reply  `json:"reply,omitempty"`  // if the log also shows what was served for that event
	Reset  *Event  `json:"reset,omitempty"`  // the last in the window, which has cleared the events up to its time

	Buckets     []Bucket `json:"buckets"` // newest first, like Events; empty ones are left out
	TotalEvents int      `json:"total_events"`
	LoggedLater int      `json:"logged_later,omitempty"` // events that an earlier time leaves out, and may have had
	Events      []Event  `json:"events"`
	Next        string   `json:"next,omitempty"` // the cursor of the next page

	// Withdrawn has the revisions that have taken an event out of the value: the newest, up to a page's worth, from the page's stretch of time.
	Withdrawn      []Event `json:"withdrawn,omitempty"`
	TotalWithdrawn int     `json:"total_withdrawn,omitempty"`
}

// A Bucket is one step of the window.
type Bucket struct {
	Start  time.Time       `json:"start"`
	End    time.Time       `json:"end"`
	Events int             `json:"events"`
	Value  *int64          `json:"value"`
	Paths  map[Path]*int64 `json:"paths"` // what each path's events come to
}

// An Event is the copy that counts for one event.
type Event struct {
	ID     *string   `json:"id"` // nil if its text wasn't found
	IDHash string    `json:"id_hash"`
	Time   time.Time `json:"time"`
	Path   Path      `json:"path"`
	Value  int64     `json:"value"`
	Member string    `json:"member,omitempty"` // the hash of the member of a distinct or a same
	Index  uint64    `json:"log_index"`
	// Revision is the copy's, if it has one.
	Revision int64 `json:"revision,omitempty"`
	// Fields are the copy's, if they were asked for and found.
	Fields Fields `json:"fields,omitempty"`
	// LoggedAt is about when the key's shard logged it, if that is known.
	LoggedAt time.Time `json:"logged_at,omitzero"`
}

// The sizes of a page of events.
const (
	DefaultLimit = 50
	MaxLimit     = 500
)

// A Page asks for the events that follow a cursor. An empty one starts at the newest.
type Page struct {
	Cursor string `json:"cursor"`
	Limit  int    `json:"limit"`
}

// A place orders events by time, and then by id, so pages stay in step while events arrive and expire.
type place struct {
	time int64
	id   event.Hash
}

func (p place) String() string { return fmt.Sprint(p.time, "-", p.id) }

var errCursor = errors.New(`cursor must be the "next" of an earlier page`)

func parseCursor(cursor string) (p place, err error) {
	millis, id, _ := strings.Cut(cursor, "-")
	if p.time, err = strconv.ParseInt(millis, 10, 64); err != nil {
		return p, errCursor
	}
	if p.id, err = event.ParseHash(id); err != nil {
		return p, errCursor
	}
	return p, nil
}

// Check refuses a bad cursor or limit.
func (p Page) Check() (err error) {
	if p.Limit < 1 || p.Limit > MaxLimit {
		return fmt.Errorf("limit must be from 1 to %d", MaxLimit)
	}
	if p.Cursor != "" {
		_, err = parseCursor(p.Cursor)
	}
	return err
}

// cut returns the page's part of events that are sorted newest first, and the next page's cursor.
func (p Page) cut(events []counted) (_ []counted, next string) {
	if after, err := parseCursor(p.Cursor); err == nil {
		i, found := slices.BinarySearchFunc(events, after, func(c counted, after place) int {
			return newestFirst(c.place(), after)
		})
		if found {
			i++
		}
		events = events[i:]
	}
	if len(events) <= p.Limit {
		return events, ""
	}
	return events[:p.Limit], events[p.Limit-1].place().String()
}

// alongside returns the first of some other events that lie between the page's cursor and the next page's, if there is one.
func (p Page) alongside(others []counted, next string) []counted {
	others, _ = p.cut(others)
	if end, err := parseCursor(next); err == nil {
		others = slices.DeleteFunc(others, func(c counted) bool { return newestFirst(c.place(), end) > 0 })
	}
	return others
}

func moment(millis int64) time.Time { return time.UnixMilli(millis).UTC() }
