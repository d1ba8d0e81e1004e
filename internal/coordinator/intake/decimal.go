package intake

import (
	"math"
	"strconv"
	"strings"
)

// A Decimal is a number as it was written, so nothing of it has been rounded.
type Decimal struct {
	negative        bool
	whole, fraction string
	exponent        int
}

// ParseDecimal reads a number such as 12, -12.50 or 1.0E7.
func ParseDecimal(text string) (d Decimal, ok bool) {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		d.negative, text = text[0] == '-', text[1:]
	}
	d.whole, text = cutDigits(text)
	if rest, found := strings.CutPrefix(text, "."); found {
		d.fraction, text = cutDigits(rest)
	}
	if text != "" && (text[0] == 'e' || text[0] == 'E') {
		exponent, err := strconv.ParseInt(text[1:], 10, 16)
		if err != nil {
			return d, false
		}
		d.exponent, text = int(exponent), ""
	}
	return d, text == "" && len(d.whole)+len(d.fraction) > 0
}

func cutDigits(text string) (digits, rest string) {
	n := 0
	for n < len(text) && '0' <= text[n] && text[n] <= '9' {
		n++
	}
	return text[:n], text[n:]
}

// Scaled returns the number with its point moved to the right.
func (d Decimal) Scaled(places int) Decimal {
	d.exponent += places
	return d
}

// digit counts from the first that was written, and goes on with zeros after the last.
func (d *Decimal) digit(i int) uint64 {
	if i < len(d.whole) {
		return uint64(d.whole[i] - '0')
	} else if i -= len(d.whole); i < len(d.fraction) {
		return uint64(d.fraction[i] - '0')
	}
	return 0
}

// IsWhole reports whether only zeros follow the point.
func (d Decimal) IsWhole() bool {
	for i := max(0, len(d.whole)+d.exponent); i < len(d.whole)+len(d.fraction); i++ {
		if d.digit(i) != 0 {
			return false
		}
	}
	return true
}

// omitsDigits reports whether the exponent stands in for the last digits of a whole number, as in 4.0001e+15.
func (d Decimal) omitsDigits() bool { return d.exponent > len(d.fraction) }

// Int64 returns the number, if it is whole and fits.
func (d Decimal) Int64() (_ int64, ok bool) {
	var size uint64
	for i := range len(d.whole) + d.exponent {
		if size > math.MaxInt64/10 {
			return 0, false
		} else if size == 0 && i >= len(d.whole)+len(d.fraction) {
			break
		}
		size = 10*size + d.digit(i)
	}
	if d.negative {
		return -int64(size), size <= -math.MinInt64 && d.IsWhole()
	}
	return int64(size), size <= math.MaxInt64 && d.IsWhole()
}
