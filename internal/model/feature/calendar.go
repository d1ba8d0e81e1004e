package feature

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/zones"
)

// A Period is a unit of the calendar.
type Period string

// usualLengths has each period's longest, if the clocks don't change in it.
var usualLengths = map[Period]int64{"day": Day, "week": 7 * Day, "month": 31 * Day, "year": 366 * Day}

// Valid reports whether the period is day, week, month or year.
func (p Period) Valid() bool { return usualLengths[p] != 0 }

// A Calendar is a window that starts with the local day, week, month or year. It holds its zone's rules, so that no node's own matter.
type Calendar struct {
	Period  Period   `json:"period"`
	Zone    string   `json:"zone"`
	Offsets []Offset `json:"offsets"` // by time; the first holds for all earlier times too

	recent [2]atomic.Uint64 // the number of an even and of an odd quarter of an hour, above that of its period's start
}

// An Offset is how many seconds a zone is ahead of UTC, after the Unix second from which it is.
type Offset [2]int64

func (o Offset) from() int64  { return o[0] * Second }
func (o Offset) ahead() int64 { return o[1] * Second }

// quarter divides every offset that is in use.
const quarter = 15 * Minute

// pastAnyPeriod is longer than a year in any zone.
const pastAnyPeriod = 368 * Day

// A Calendar has its zone's rules between these years. They are fixed, so that a file always gives the same definitions.
const firstYear, lastYear = 2024, 2075

// UseCalendar gives the feature a calendar's window. Its Window is then the longest period, and its Bucket divides every period.
func (f *Feature) UseCalendar(period Period, zone *time.Location) error {
	return f.useCalendarFrom(period, time.Date(firstYear, 1, 1, 0, 0, 0, 0, zone))
}

// useCalendarFrom takes the zone from the time.
func (f *Feature) useCalendarFrom(period Period, from time.Time) error {
	f.Calendar, f.Bucket = &Calendar{Period: period, Zone: from.Location().String()}, Day
	least, most := Day, -Day
	for at := from; !at.IsZero() && at.Year() <= lastYear; at = nextChange(at) {
		_, seconds := at.Zone()
		o := Offset{at.Unix(), int64(seconds)}
		f.Calendar.Offsets = append(f.Calendar.Offsets, o)
		f.Bucket, least, most = commonDivisor(f.Bucket, o.ahead()), min(least, o.ahead()), max(most, o.ahead())
		// Some zones used to change their clocks at 00:01, when no period starts.
		if o.from()%quarter == 0 || f.Calendar.findStart(o.from()) == o.from() {
			f.Bucket = commonDivisor(f.Bucket, o.from())
		}
	}
	f.Window = usualLengths[period] + most - least
	if f.Bucket%quarter != 0 {
		return errors.New("its offsets aren't whole quarters of an hour")
	}
	return nil
}

// WithCalendarsFrom returns the same version of the definitions, with calendars that are right for reads from some time on.
// A cluster reads only as of recent times, and so doesn't store the rules of earlier years.
func (s *Set) WithCalendarsFrom(asOf int64) (*Set, error) {
	year, month, day := time.UnixMilli(asOf - pastAnyPeriod).UTC().Date()
	if year >= firstYear {
		return s, nil
	}
	next := s.clone()
	for _, f := range next.everyFeature() {
		if f.Calendar == nil {
			continue
		}
		zone, err := zones.Load(f.Calendar.Zone)
		if err == nil {
			err = f.useCalendarFrom(f.Calendar.Period, time.Date(year, month, day, 0, 0, 0, 0, zone))
		}
		if err != nil {
			return nil, fmt.Errorf("feature %s: timezone %s since %d: %w", f.Name, f.Calendar.Zone, year, err)
		}
	}
	return next.clone(), nil
}

// differsFrom returns the first time at which two calendars of one zone have different offsets. Either may be nil.
func (c *Calendar) differsFrom(other *Calendar) (at int64, differs bool) {
	if c == nil || other == nil {
		return 0, false
	}
	for _, o := range slices.Concat(c.Offsets, other.Offsets) {
		if from := o.from(); c.aheadAt(from) != other.aheadAt(from) && (!differs || from < at) {
			at, differs = from, true
		}
	}
	return at, differs
}

func (c *Calendar) aheadAt(at int64) int64 { return c.Offsets[c.placeOf(at)].ahead() }

// nextChange returns when a zone's offset next changes, or the zero time.
func nextChange(at time.Time) time.Time {
	_, before := at.Zone()
	for at.Year() <= lastYear {
		at = at.Add(24 * time.Hour)
		if _, after := at.Zone(); after != before {
			change, _ := at.ZoneBounds()
			return change
		}
	}
	return time.Time{}
}

func commonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

// Start returns the first moment of the period that holds a time.
func (c *Calendar) Start(asOf int64) int64 {
	number := uint64(max(asOf, 0) / quarter)
	known := c.recent[number%2].Load()
	if known>>32 != number {
		known = number<<32 | uint64(max(c.findStart(asOf), 0)/quarter)
		c.recent[number%2].Store(known)
	}
	return int64(uint32(known)) * quarter
}

func (c *Calendar) findStart(asOf int64) int64 {
	local := time.UnixMilli(asOf + c.aheadAt(asOf)).UTC()
	midnight := local.UnixMilli() / Day * Day
	switch c.Period {
	case "week":
		midnight -= int64(local.Weekday()-time.Monday+7) % 7 * Day
	case "month":
		midnight -= int64(local.Day()-1) * Day
	case "year":
		midnight -= int64(local.YearDay()-1) * Day
	}
	// The clocks may skip that midnight, or show it twice.
	for i := c.placeOf(midnight - Day); ; i++ {
		start := midnight - c.Offsets[i].ahead()
		if i > 0 {
			start = max(start, c.Offsets[i].from())
		}
		if i+1 == len(c.Offsets) || start < c.Offsets[i+1].from() {
			return start
		}
	}
}

// placeOf finds the offset that holds at a time.
func (c *Calendar) placeOf(at int64) int {
	return sort.Search(len(c.Offsets)-1, func(i int) bool { return c.Offsets[i+1].from() > at })
}

// startFrom returns the first start of a period at or after a time.
func (c *Calendar) startFrom(at int64) int64 {
	first := at / quarter * quarter
	return first + quarter*int64(sort.Search(int(pastAnyPeriod/quarter), func(i int) bool { return c.findStart(first+int64(i)*quarter) >= at }))
}
