// Package spelling reads times and cells as databases and spreadsheets write them. Whatever could mean two things is
// refused, with the option that settles it.
package spelling

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Times says what a file's times leave open.
type Times struct {
	Zone      *time.Location // of times without an offset; nil refuses them
	DateOrder string         // "dmy" or "mdy", for dates such as 01/02/2027; empty refuses them
	Unit      string         // "s", "ms", "us" or "ns", for numbers; empty means "ms"
}

// Numbers outside this range, from 2001 to 2286, are in another unit than they were read in, or are dates without marks.
const (
	EarliestMillis = 1e12
	latestMillis   = 1e13
)

var (
	// digitsToMillis says how far the decimal point moves to the right.
	digitsToMillis = map[string]int{"s": 3, "": 0, "ms": 0, "us": -3, "ns": -6}

	zoneSuffix  = regexp.MustCompile(`(?: ?(?:Z|UTC|GMT)|(?: ?(?:UTC|GMT))? ?([+-])([01]\d|2[0-3])(?::?([0-5]\d))?(?: [A-Z]{3,5})?)$`)
	compactDate = regexp.MustCompile(`^(?:19|20)\d\d(?:0[1-9]|1[0-2])[0-3]\d(?:\d\d|\d{4}|\d{6}|\d{9})?$`)
	dayAndMonth = regexp.MustCompile(`^\d\d?[./-]\d\d?[./-]\d\d`)

	plainLayouts = append(layouts("2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2 January 2006", "2-Jan-2006",
		"Jan 2, 2006", "January 2, 2006", "Jan 2 2006", "Mon, 2 Jan 2006", "Mon Jan 2 2006"),
		"20060102150405", "200601021504", "20060102 150405")
	orderedLayouts = map[string][]string{
		"dmy": layouts("2/1/2006", "2.1.2006", "2-1-2006"),
		"mdy": layouts("1/2/2006", "1.2.2006", "1-2-2006"),
	}
)

func layouts(dates ...string) (all []string) {
	for _, date := range dates {
		for _, clock := range []string{" 15:04:05", "T15:04:05", ", 15:04:05", " 15:04", "T15:04", "T150405",
			" 3:04:05 PM", ", 3:04:05 PM", " 3:04 PM"} {
			all = append(all, date+clock)
		}
	}
	return all
}

// A TimeParser reads the times of a file. It remembers the style that fitted last, so it is for one goroutine.
type TimeParser struct {
	Times
	last style
}

// A style is a layout of the date and time of day, and the text that follows it to give the offset, if any does.
type style struct {
	layout, suffix string
	offset         time.Duration
}

// Parse reads a date and time, or a Unix time.
func (p *TimeParser) Parse(text string) (time.Time, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return time.Time{}, errors.New("time is required")
	}
	if whole, fraction, _ := strings.Cut(text, "."); isDigits(whole) && (fraction == "" || isDigits(fraction)) {
		return p.parseNumber(text, whole, fraction)
	}
	if strings.HasSuffix(text, "Z") {
		if at, err := time.Parse(time.RFC3339, text); err == nil {
			return at, nil
		}
	}
	return p.parseDate(text)
}

// IsTime reports whether Parse would read the text in some time zone.
func (p *TimeParser) IsTime(text string) bool {
	anywhere := *p
	anywhere.Zone = time.UTC
	_, err := anywhere.Parse(text)
	return err == nil
}

func (p *TimeParser) parseDate(text string) (time.Time, error) {
	at, err := p.parseText(text)
	if err != nil {
		return time.Time{}, fmt.Errorf("time %w", err)
	}
	return at, nil
}

// parseNumber reads a Unix time or a date such as 20270105100000. No unit gives a recent time as many digits as that has.
func (p *TimeParser) parseNumber(text, whole, fraction string) (time.Time, error) {
	if millis, fits := unixMillis(whole, fraction, p.Unit); fits {
		return time.UnixMilli(millis), nil
	}
	if compactDate.MatchString(whole) {
		if seconds := len("20060102150405"); len(whole) > seconds {
			text = whole[:seconds] + "." + whole[seconds:]
		} else if strings.Trim(fraction, "0") == "" {
			text = whole
		}
		return p.parseDate(text)
	}
	for _, unit := range []string{"s", "ms", "us", "ns"} {
		if millis, fits := unixMillis(whole, fraction, unit); fits && millis < time.Now().AddDate(1, 0, 0).UnixMilli() {
			return time.Time{}, fmt.Errorf("time is too small or large for its unit; if it is a Unix time, pass --time-unit %s", unit)
		}
	}
	return time.Time{}, errors.New("time is a number, but neither a Unix time since 2001 nor a date and time such as 20270105100000")
}

func unixMillis(whole, fraction, unit string) (millis int64, fits bool) {
	digits := whole + fraction + "000"
	millis, err := strconv.ParseInt(digits[:max(0, len(whole)+digitsToMillis[unit])], 10, 64)
	return millis, err == nil && whole[0] != '0' && EarliestMillis <= millis && millis < latestMillis
}

func (p *TimeParser) parseText(text string) (time.Time, error) {
	wall, fits := p.last.read(text)
	if !fits {
		text = strings.ToUpper(strings.Join(strings.Fields(text), " "))
		found, err := p.findStyle(text)
		if err != nil {
			return wall, err
		}
		p.last = found
		wall, _ = found.read(text)
	}
	switch {
	case p.last.suffix != "":
		return wall.Add(-p.last.offset), nil
	case p.Zone == nil:
		return wall, errors.New("has no offset; pass --timezone, such as UTC or Europe/London")
	}
	return inZone(wall, p.Zone)
}

// read returns the date and the time of day as if they were in UTC.
func (s style) read(text string) (wall time.Time, fits bool) {
	text, fits = strings.CutSuffix(text, s.suffix)
	wall, err := time.Parse(s.layout, text)
	return wall, fits && err == nil
}

func (p *TimeParser) findStyle(text string) (s style, err error) {
	if dayAndMonth.MatchString(text) && p.DateOrder == "" {
		return s, errors.New("may have the day or the month first; pass --date-order dmy or mdy")
	}
	if match := zoneSuffix.FindStringSubmatch(text); match != nil {
		hours, _ := strconv.Atoi(match[1] + match[2]) // a part that is left out is zero
		minutes, _ := strconv.Atoi(match[1] + match[3])
		s.suffix, s.offset = match[0], time.Duration(hours*60+minutes)*time.Minute
	}
	for _, s.layout = range slices.Concat(orderedLayouts[p.DateOrder], plainLayouts) {
		if _, fits := s.read(text); fits {
			return s, nil
		}
	}
	return s, errors.New("is not a date with a four-digit year, a time of day and a numeric offset, as in 2027-01-05T10:00:00+01:00")
}

// inZone refuses a time that the zone's clocks skipped or showed twice.
func inZone(wall time.Time, zone *time.Location) (time.Time, error) {
	offsetAt := func(t time.Time) time.Duration {
		_, seconds := t.In(zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	before, after := offsetAt(wall.Add(-24*time.Hour)), offsetAt(wall.Add(24*time.Hour))
	fitsBefore, fitsAfter := offsetAt(wall.Add(-before)) == before, offsetAt(wall.Add(-after)) == after
	switch {
	case before == after || fitsBefore && !fitsAfter:
		return wall.Add(-before), nil
	case fitsAfter && !fitsBefore:
		return wall.Add(-after), nil
	}
	return wall, fmt.Errorf("came twice or never in %s, where the clocks changed; write it with an offset", zone)
}

func isDigits(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return text != ""
}
