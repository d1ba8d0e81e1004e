package source

import (
	"github.com/klauspost/compress/snappy"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"
)

// codecs stand in for those of the library that take no bytes for damage.
var codecs = parquet.FileCompressionCodecs(emptyAllowed{&parquet.Snappy}, emptyAllowed{&parquet.Gzip}, emptyAllowed{&parquet.Brotli})

// emptyAllowed reads a page of nulls alone, for whose values some writers store nothing, not even a compressed nothing.
type emptyAllowed struct{ compress.Codec }

func (c emptyAllowed) Decode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	} else if c.CompressionCodec() == format.Snappy { // which makes room for whatever the block claims
		if size, _ := snappy.DecodedLen(src); size > maxPageBytes {
			return nil, snappy.ErrTooLarge
		}
	}
	return c.Codec.Decode(dst, src)
}
