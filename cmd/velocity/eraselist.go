package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
)

// listFlags name a file of identifiers. They mean what they do to an import.
type listFlags struct {
	From      string   `group:"List" placeholder:"FILE" env:"-" help:"Erase each cell of a CSV file whose columns are fields. - is standard input."`
	Encoding  string   `group:"List" placeholder:"NAME" env:"-" help:"The encoding of text that isn't UTF-8, such as windows-1252."`
	Null      []string `group:"List" placeholder:"TEXT" env:"-" sep:"none" help:"A cell that means no value, such as NULL."`
	Trim      bool     `group:"List" env:"-" help:"Drop spaces around cells."`
	AsNumber  []string `group:"List" placeholder:"NAME" env:"-" help:"Fields in which 43.00 is 43."`
	AsText    []string `group:"List" placeholder:"NAME" env:"-" help:"Fields whose cells are taken as they are."`
	OneHeader bool     `group:"List" env:"-" xor:"headers" help:"Vouch that no lists were joined and no quote is stray, so that a field's name, or a cell of several lines, is a value."`
	Joined    bool     `group:"List" env:"-" xor:"headers" help:"Skip lines that repeat the header, since lists were joined there."`
}

// An eraseList has a request for each cell.
type eraseList struct {
	requests []admin.EraseRequest
	lines    []int64
}

func (f *listFlags) open(defs *feature.Set, everyField bool) (eraseList, error) {
	if f.From == source.Stdin {
		return f.read(os.Stdin, defs, everyField)
	}
	file, err := os.Open(f.From)
	if err != nil {
		return eraseList{}, err
	}
	defer file.Close()
	return f.read(file, defs, everyField)
}

func (f *listFlags) read(in io.Reader, defs *feature.Set, everyField bool) (list eraseList, _ error) {
	table, err := source.ReadList(in, defs, source.ListOptions{Encoding: f.Encoding, OneHeader: f.OneHeader, Joined: f.Joined})
	if err != nil {
		return list, fmt.Errorf("%s: %w", f.From, err)
	}
	if table.NoLastLineEnd {
		warnOfMissingLineEnd(f.From)
		fmt.Fprintln(os.Stderr, "If you joined several lists that were saved like this one, each one's last identifier has run on "+
			"into the next header, and isn't erased. Give each list by itself.")
	}
	for _, row := range table.Rows {
		for i, column := range table.Columns {
			value, err := f.value(defs, column, table.Padded, row.Cells[i])
			if err != nil {
				return list, fmt.Errorf("%s: line %d, column %q: %w", f.From, row.Number, column.Name, err)
			} else if value != "" {
				list.requests = append(list.requests, admin.EraseRequest{Fields: admin.Fields{defs.Fields[column.Role].Name: value}, EveryField: everyField})
				list.lines = append(list.lines, row.Number)
			}
		}
	}
	if len(list.requests) == 0 {
		return list, fmt.Errorf("%s has no identifier", f.From)
	}
	return list, nil
}

// dressedAddress finds an email that was copied from a mail program or a spreadsheet, with a name, a link or others.
var dressedAddress = regexp.MustCompile(`(?i)[;,<>]|@.*@|^'|^mailto:`)

// value refuses a key that a spreadsheet may have respelled, since another would be erased in its place.
func (f *listFlags) value(defs *feature.Set, column source.Column, padded bool, cell string) (string, error) {
	if strings.TrimSpace(cell) == "" {
		return "", nil
	} else if column.Role == source.Unnamed {
		return "", errors.New("a column without a name has a value; name it in the header")
	}
	field := defs.Fields[column.Role]
	cells := spelling.Column{
		Cells: spelling.Cells{Null: f.Null, Trim: f.Trim || padded, Verbatim: slices.Contains(f.AsText, field.Name)},
		Name:  field.Name, Exact: field.Type == feature.Key, AsNumber: slices.Contains(f.AsNumber, field.Name),
	}
	value, err := cells.Clean(cell)
	if field.Type == feature.Email && !cells.Verbatim && dressedAddress.MatchString(strings.TrimSpace(value)) {
		return "", fmt.Errorf("the cell has more than an address; write each by itself, or pass --as-text %s if events send it so", field.Name)
	}
	if err != nil || !cells.Exact {
		return strings.TrimSpace(value), err
	}
	return cells.Key(value)
}

var requestNumber = regexp.MustCompile(`request (\d+)`)

// locate adds the line to a node's refusal of one request.
func (l eraseList) locate(err error) error {
	if err == nil {
		return nil
	}
	for _, match := range requestNumber.FindAllStringSubmatch(err.Error(), 1) {
		if number, _ := strconv.Atoi(match[1]); 0 < number && number <= len(l.lines) {
			return fmt.Errorf("line %d: %w", l.lines[number-1], err)
		}
	}
	return err
}
