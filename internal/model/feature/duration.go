package feature

import (
	"fmt"
	"strconv"
	"strings"
)

const unitLetters = "dhms"

var units = [...]int64{Day, Hour, Minute, Second}

// ParseDuration returns the milliseconds in a text such as 90s or 1h30m. That has up to four parts, of up to nine digits each.
func ParseDuration(text string) (ms int64, ok bool) {
	for range units {
		end := strings.IndexAny(text, unitLetters)
		if end < 0 || end > 9 {
			break
		}
		count, err := strconv.ParseUint(text[:end], 10, 32)
		if err != nil {
			break
		}
		ms += int64(count) * units[strings.IndexByte(unitLetters, text[end])]
		if text = text[end+1:]; text == "" {
			return ms, true
		}
	}
	return 0, false
}

// FormatDuration spells whole seconds, given in milliseconds, as a feature file does.
func FormatDuration(ms int64) string {
	switch {
	case ms%Day == 0 && ms > Day:
		return fmt.Sprint(ms/Day, "d")
	case ms%Hour == 0:
		return fmt.Sprint(ms/Hour, "h")
	case ms%Minute == 0:
		return fmt.Sprint(ms/Minute, "m")
	}
	return fmt.Sprint(ms/Second, "s")
}

// FormatEachUnit is FormatDuration with each unit apart, as in 62d5m.
func FormatEachUnit(ms int64) (text string) {
	for i, unit := range units {
		if ms >= unit {
			text, ms = text+fmt.Sprintf("%d%c", ms/unit, unitLetters[i]), ms%unit
		}
	}
	return text
}
