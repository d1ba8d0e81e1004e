package source

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/testing/must"
)

// rowsOf returns the rows up to the end or an error.
func rowsOf(raw io.Reader, o Options) (rows []Row, err error) {
	f := &File{}
	defer f.Close()
	for f.rows, err = f.detect(raw, o); err == nil; {
		var batch Batch
		if batch, err = f.Next(); errors.Is(err, io.EOF) {
			return rows, nil
		} else if err == nil {
			rows = append(rows, batch.Rows()...)
		}
	}
	return rows, err
}

// Resuming relies on that, and on the rows' numbers.
func FuzzTextGivesTheSameRowsHoweverItIsRead(f *testing.F) {
	for _, text := range []string{
		jsonRow + "\n" + jsonRow, csvHeader + csvLine + "\"b\r\n\",auth,1\n", "title\r\rid;type;time\ra;b;1\r", csvHeader + csvLine + "\ufefftime,id,type\n1,a,b",
		"id\ttype\ttime\n\"a\\\"\"\tb\t1\n", "\xff\xfei\x00d\x00,\x00t\x00y\x00p\x00e\x00,\x00t\x00i\x00m\x00e\x00\n\x00a\x00,\x00b\x00,\x001\x00",
	} {
		f.Add(text, false, false)
		f.Add(text, true, true)
	}
	f.Fuzz(func(t *testing.T, text string, backslashes, multiline bool) {
		o := Options{Backslashes: backslashes, Multiline: multiline}
		rows, err := rowsOf(strings.NewReader(text), o)
		if again, errAgain := rowsOf(iotest.OneByteReader(strings.NewReader(text)), o); fmt.Sprint(rows, err) != fmt.Sprint(again, errAgain) {
			t.Errorf("at once it gives %v and %v, and byte by byte %v and %v", rows, err, again, errAgain)
		}
		var last int64
		for _, row := range rows {
			if row.Number <= last {
				t.Errorf("row %d follows row %d", row.Number, last)
			}
			last = row.Number
		}
	})
}

func FuzzACSVCellIsReadAsItWasWrittenOrRefused(f *testing.F) {
	f.Add("a", "b c", uint8(0))
	f.Add("say \"hi\"", "two\r\nlines", uint8(5))
	f.Add(" a,b;c\t", "\r", uint8(10))
	f.Fuzz(func(t *testing.T, id, card string, style uint8) {
		separator, lineEnd := []string{",", ";", "\t", "|"}[style%4], []string{"\n", "\r\n", "\r"}[style/4%3]
		table := [][]string{{"time", "id", "type", "card"}, {"1", id, "auth", card}, {"2", card, "auth", id}, {"3", "last", "auth", ""}}
		var text strings.Builder
		for _, cells := range table {
			written := slices.Clone(cells)
			for i, cell := range written {
				if strings.ContainsAny(cell, "\"\r\n"+separator) {
					written[i] = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
				}
			}
			text.WriteString(strings.Join(written, separator) + lineEnd)
		}
		rows, err := rowsOf(strings.NewReader(text.String()), Options{Fields: []string{"card"}})
		if err != nil {
			return
		} else if len(rows) != len(table)-1 {
			t.Fatalf("%q gives the rows %+v", &text, rows)
		}
		for i, row := range rows {
			if row.Err == nil && !slices.Equal(row.Cells, table[i+1]) {
				t.Errorf("%q gives the cells %q", &text, row.Cells)
			}
		}
	})
}

// No checksum covers a page's header, so only a change of one byte is sure to contradict the rest. In the footer, even that may change cells.
func FuzzADamagedParquetFileGivesItsRowsOrAnError(f *testing.F) {
	type row struct {
		ID   string  `parquet:"id,delta"`
		Type string  `parquet:"type,dict,snappy"`
		Time int64   `parquet:"time,delta,zstd"`
		Card *string `parquet:"card,plain"`
	}
	var sound bytes.Buffer
	must.Succeed(f, parquet.Write(&sound, []row{{"a", "auth", 1800000000000, new("c")}, {"b", "login", 1800000000001, nil}, {"c", "auth", 5, new("d")}}))
	read := func(t testing.TB, content []byte) ([]Row, error) {
		path := filepath.Join(t.TempDir(), "rows.parquet")
		must.Succeed(t, os.WriteFile(path, content, 0o600))
		file := must.Get(os.Open(path))
		defer file.Close()
		return rowsOf(file, Options{Fields: []string{"card"}})
	}
	want := must.Get(read(f, sound.Bytes()))
	for at := 0; at < sound.Len(); at += 40 {
		f.Add(uint16(at), uint8(1))
	}
	for _, header := range [][2]uint8{{24, 2}, {137, 16}, {139, 16}, {205, 10}} { // another encoding, or levels in the place of values
		f.Add(uint16(header[0]), header[1])
	}
	footer := sound.Len() - 8 - int(binary.LittleEndian.Uint32(sound.Bytes()[sound.Len()-8:]))
	f.Fuzz(func(t *testing.T, place uint16, flipped uint8) {
		damaged, at := bytes.Clone(sound.Bytes()), int(place)%sound.Len()
		damaged[at] ^= flipped
		if rows, err := read(t, damaged); err == nil && (len(rows) != len(want) || at < footer && !reflect.DeepEqual(rows, want)) {
			t.Errorf("got %+v, want %+v", rows, want)
		}
	})
}
