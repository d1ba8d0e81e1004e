package transfer

import (
	"encoding/binary"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// Checksums sum up some rows in any order, so that rows which came twice can't stand in for missing ones.
type Checksums struct {
	Rows    int64  `json:"rows"`
	Sum     uint64 `json:"sum,string"`     // of ids and times
	Content uint64 `json:"content,string"` // of whole rows
	// Values is of each type and value by itself, under its field's name. Unlike Content, it can be worked out for fewer fields.
	Values uint64 `json:"values,string,omitempty"`
}

// Add adds other rows.
func (c *Checksums) Add(more Checksums) {
	*c = Checksums{c.Rows + more.Rows, c.Sum + more.Sum, c.Content + more.Content, c.Values + more.Values}
}

// SameIDs reports whether other rows have the same ids and times, which is all that a note of version 1 shows.
func (c Checksums) SameIDs(other Checksums) bool { return c.Rows == other.Rows && c.Sum == other.Sum }

// A Total is what an export's last note says of its rows.
type Total struct {
	Checksums                 // but for Values, whose parts follow
	Types     Part            `json:"types"`
	Fields    map[string]Part `json:"fields,omitempty"`
}

// A Part is a checksum of one column's values. In JSON it is a string, which no tool rounds.
type Part uint64

// MarshalText writes decimal digits.
func (p Part) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(p), 10), nil }

// UnmarshalText reads them.
func (p *Part) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*p = Part(n)
	return err
}

// As returns the checksums of the rows once each field has the name that loadedAs gives it, or is left out if that is empty.
// If that alters any row, Content is of no use.
func (t *Total) As(loadedAs func(field string) string) (sums Checksums, altered bool) {
	sums = t.Checksums
	sums.Values = uint64(t.Types)
	for field, part := range t.Fields {
		name := loadedAs(field)
		altered = altered || name != field
		if name != "" {
			sums.Values += named(name, part)
		}
	}
	return sums, altered
}

// A RowSum works out the checksums of one row.
type RowSum struct{ idAndTime, head, values uint64 }

// NewRowSum starts a row. Its time is in Unix milliseconds.
func NewRowSum(id, eventType string, time int64) RowSum {
	idHash := xxhash.Sum64String(id)
	head := mix(mix(idHash+uint64(time)) + xxhash.Sum64String(eventType))
	return RowSum{idAndTime: idHash * uint64(2*time+1), head: head, values: head}
}

// TypePart returns what the row adds to Total.Types.
func (r *RowSum) TypePart() Part { return Part(r.head) }

// AddField takes a value as exports spell it, and returns what it adds to its field's Part.
func (r *RowSum) AddField(name, value string) Part {
	part := Part(mix(r.head + xxhash.Sum64String(value)))
	r.values += named(name, part)
	return part
}

// Checksums returns those of the row.
func (r *RowSum) Checksums() Checksums {
	return Checksums{Rows: 1, Sum: r.idAndTime, Content: mix(r.values), Values: r.values}
}

// named multiplies, so that it gives the same for a sum of parts as for each of them in turn.
func named(field string, part Part) uint64 { return uint64(part) * (xxhash.Sum64String(field) | 1) }

func mix(n uint64) uint64 {
	var raw [8]byte
	binary.LittleEndian.PutUint64(raw[:], n)
	return xxhash.Sum64(raw[:])
}
