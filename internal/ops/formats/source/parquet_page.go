package source

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"
)

// A dataPage is for what the library reads wrongly.
type dataPage struct {
	*format.PageHeader
	data     *io.SectionReader
	codec    format.CompressionCodec
	optional int // the definition level of a value
}

// pagesOf takes a chunk that has passed checkPages.
func pagesOf(file io.ReaderAt, chunk *format.ColumnMetaData, optional int) (pages []dataPage) {
	_ = eachPage(file, chunk, func(page *format.PageHeader, at int64) error { // or else the column ends early, which is reported
		pages = append(pages, dataPage{page, io.NewSectionReader(file, at, int64(page.CompressedPageSize)), chunk.Codec, optional})
		return nil
	})
	return pages
}

// encoding returns that of the page's values, or -1 if read doesn't know its layout.
func (p dataPage) encoding() format.Encoding {
	switch v1 := &p.DataPageHeader.V; {
	case p.Type == format.DataPageV2:
		return p.DataPageHeaderV2.V.Encoding
	case p.Type == format.DataPage && (p.optional == 0 || v1.DefinitionLevelEncoding == format.RLE):
		return v1.Encoding
	}
	return -1
}

// read returns which rows have a value, and those values as they are encoded. It panics if the page is too short, as the library does.
func (p dataPage) read() (present []bool, data []byte, err error) {
	if data, err = io.ReadAll(p.data); err != nil {
		return nil, nil, err
	} else if p.CRC != 0 && uint32(p.CRC) != crc32.ChecksumIEEE(data) {
		return nil, nil, errors.New("a page doesn't match its checksum")
	}
	v2 := &p.DataPageHeaderV2.V
	data = slices.Clip(data)[v2.RepetitionLevelsByteLength:]
	levels, data := data[:v2.DefinitionLevelsByteLength], data[v2.DefinitionLevelsByteLength:]
	if !v2.IsCompressed.Valid || v2.IsCompressed.V {
		data, err = emptyAllowed{parquet.LookupCompressionCodec(p.codec)}.Decode(nil, data)
	}
	if data = slices.Clip(data); err == nil && p.optional > 0 {
		if p.Type == format.DataPage {
			end := 4 + int(binary.LittleEndian.Uint32(data))
			levels, data = data[4:end], data[end:]
		}
		levels, err = (&rle.Encoding{BitWidth: bits.Len(uint(p.optional))}).DecodeLevels(nil, levels)
	}
	for row := int64(0); err == nil && row < valuesIn(p.PageHeader); row++ {
		present = append(present, p.optional == 0 || int(levels[row]) == p.optional)
	}
	return present, data, err
}
