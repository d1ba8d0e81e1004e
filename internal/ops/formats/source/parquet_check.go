package source

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The library makes room for whatever a page or a type claims to need, so these are checked first.
const (
	maxPageBytes  = 256 << 20
	maxPageValues = 16 << 20
	maxDigits     = 1000 // after a decimal's point
)

var errPageTooLarge = fmt.Errorf("has a page of over %d MiB or %d values; if the file isn't damaged, write it with smaller pages or row groups",
	maxPageBytes>>20, maxPageValues)

// checkRowCounts compares the rows of a file with those of its groups. No checksum covers a footer, but it says most things twice.
func checkRowCounts(footer *format.FileMetaData) error {
	var rows int64
	for _, group := range footer.RowGroups {
		rows += group.NumRows
	}
	if rows != footer.NumRows && footer.NumRows != 0 { // some old writers leave the total out
		return fmt.Errorf("it has %d rows, and its row groups have %d", footer.NumRows, rows)
	}
	return nil
}

// checkColumn compares what the schema, each row group and each page's header say of a column that has one value a row.
// optional is how many parts of its path may be null.
func checkColumn(file io.ReaderAt, footer *format.FileMetaData, index int, leaf *format.SchemaElement, optional int) error {
	if !typesAgree(leaf) {
		return errors.New("is damaged: its type contradicts itself")
	}
	width := int64(1)
	if leaf.Type.V == format.FixedLenByteArray {
		width = max(width, int64(leaf.TypeLength.V))
	}
	for _, group := range footer.RowGroups {
		chunk := &group.Columns[index].MetaData
		levels := len(chunk.SizeStatistics.DefinitionLevelHistogram)
		if chunk.Type != leaf.Type.V || levels != 0 && levels != optional+1 || chunk.NumValues != group.NumRows || group.NumRows < 0 {
			return errors.New("is damaged: a row group gives it another type or number of rows")
		} else if err := checkPages(file, chunk, width, optional > 0); err != nil {
			return err
		}
	}
	return nil
}

// typesAgree compares a column's logical type with the older form of it, which writers put beside it.
func typesAgree(leaf *format.SchemaElement) bool {
	scale := leaf.Scale.V
	switch logical := leaf.LogicalType.Value.(type) {
	case *format.DecimalType:
		if scale = logical.Scale; leaf.Scale.Valid && leaf.Scale.V != scale {
			return false
		}
	case *format.NullType: // whose values the library doesn't read
		return !leaf.ConvertedType.Valid
	case *format.TimestampType:
		units := map[deprecated.ConvertedType]time.Duration{deprecated.TimestampMillis: time.Millisecond, deprecated.TimestampMicros: time.Microsecond}
		if unit, given := units[leaf.ConvertedType.V]; given && unit != logical.Unit.Value.Duration() {
			return false
		}
	}
	return 0 <= scale && scale <= maxDigits
}

// checkPages checks the headers of a chunk's pages, in which a value takes at least width bytes.
func checkPages(file io.ReaderAt, chunk *format.ColumnMetaData, width int64, nullable bool) error {
	return eachPage(file, chunk, func(page *format.PageHeader, _ int64) error {
		most := max(valuesIn(page), int64(page.DictionaryPageHeader.V.NumValues))
		switch {
		case !nullable && page.DataPageHeaderV2.V.NumNulls > 0 && page.DataPageHeaderV2.V.DefinitionLevelsByteLength > 0:
			return errors.New("is damaged: it has nulls, which its type forbids")
		case contradicts(page, chunk):
			return errors.New("is damaged: a page's header contradicts itself or the footer")
		case most > maxPageValues || max(most*width, int64(page.CompressedPageSize), int64(page.UncompressedPageSize)) > maxPageBytes:
			return errPageTooLarge
		}
		return nil
	})
}

// contradicts reports that a page of data has more bytes of levels than it has bytes, or an encoding that its chunk hasn't.
// A page's checksum leaves out its header. Only a writer that counts each encoding's pages is trusted to have listed them all.
func contradicts(page *format.PageHeader, chunk *format.ColumnMetaData) bool {
	encoding, second := page.DataPageHeader.V.Encoding, &page.DataPageHeaderV2.V
	if page.Type == format.DataPageV2 {
		encoding = second.Encoding
	} else if page.Type != format.DataPage {
		return false
	}
	counted := slices.ContainsFunc(chunk.EncodingStats, func(s format.PageEncodingStats) bool { return s.Encoding == encoding })
	return len(chunk.EncodingStats) > 0 && !counted && !slices.Contains(chunk.Encoding, encoding) ||
		int64(second.RepetitionLevelsByteLength)+int64(second.DefinitionLevelsByteLength) > int64(page.UncompressedPageSize)
}

func valuesIn(page *format.PageHeader) int64 {
	return int64(page.DataPageHeader.V.NumValues) + int64(page.DataPageHeaderV2.V.NumValues)
}

// eachPage visits the headers of a chunk's pages, each with the offset of its data.
func eachPage(file io.ReaderAt, chunk *format.ColumnMetaData, visit func(page *format.PageHeader, dataAt int64) error) error {
	at, size := cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset), chunk.TotalCompressedSize
	buffer, left := bufio.NewReaderSize(nil, 256), chunk.NumValues
	for left > 0 {
		buffer.Reset(io.NewSectionReader(file, at, size))
		var page format.PageHeader
		in := new(thrift.CompactProtocol).NewReader(buffer)
		err := thrift.NewDecoder(in).Decode(&page)
		taken := int64(in.BytesRead()) + int64(page.CompressedPageSize)
		values := valuesIn(&page)
		if err != nil || page.CompressedPageSize < 0 || taken > size || values < 0 || values > left {
			return errors.New("is damaged: its pages don't match the footer")
		} else if err := visit(&page, at+int64(in.BytesRead())); err != nil {
			return err
		}
		at, size, left = at+taken, size-taken, left-values
	}
	return nil
}
