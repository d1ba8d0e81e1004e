package importer

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"example.com/velocity/internal/testing/must"
)

// withFooter returns a Parquet file with a changed footer.
func withFooter(file string, change func(footer []byte) []byte) string {
	end := len(file) - 8
	start := end - int(binary.LittleEndian.Uint32([]byte(file[end:])))
	footer := change([]byte(file[start:end]))
	return file[:start] + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + file[end+4:]
}

func withMetaData(t *testing.T, file string, change func(*format.FileMetaData)) string {
	return withFooter(file, func(footer []byte) []byte {
		var f format.FileMetaData
		must.Succeed(t, thrift.Unmarshal(new(thrift.CompactProtocol), footer, &f))
		change(&f)
		return must.Get(thrift.Marshal(new(thrift.CompactProtocol), &f))
	})
}

// sparing stores nothing for a page without values.
type sparing struct{ compress.Codec }

func (c sparing) Encode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	return c.Codec.Encode(dst, src)
}

func TestValidParquetIsNotCalledDamaged(t *testing.T) {
	write := func(option parquet.WriterOption) string {
		var out bytes.Buffer
		if err := parquet.Write(&out, []frameRow{{ID: "a", Type: "auth", Time: anHourAgo}}, option); err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	files := map[string]string{
		"a key without a value": withFooter(write(parquet.KeyValueMetadata("lonely", "v")), func(footer []byte) []byte {
			before, after, found := bytes.Cut(footer, []byte("lonely\x18\x01v"))
			if !found {
				t.Fatal("the footer has another layout")
			}
			return []byte(string(before) + "lonely" + string(after))
		}),
	}
	for _, codec := range []compress.Codec{&parquet.Snappy, &parquet.Gzip, &parquet.Brotli, &parquet.Zstd, &parquet.Lz4Raw} {
		files["an empty page in "+codec.String()] = write(parquet.Compression(sparing{codec}))
	}
	want, _ := load(t, line("a", ""), Reading{})
	for name, content := range files {
		if got, messages := load(t, content, Reading{}); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %s", name, messages)
		}
	}
}

func TestAFooterThatContradictsItselfLoadsNothing(t *testing.T) {
	for name, change := range map[string]func(*format.FileMetaData){
		"the file's rows": func(f *format.FileMetaData) { f.NumRows++ },
		"a lost group":    func(f *format.FileMetaData) { f.RowGroups = f.RowGroups[:1] },
		"a group's rows":  func(f *format.FileMetaData) { f.NumRows, f.RowGroups[1].NumRows = 1, 0 },
		"a chunk's size":  func(f *format.FileMetaData) { f.RowGroups[1].Columns[0].MetaData.TotalCompressedSize-- },
		"a scale": func(f *format.FileMetaData) {
			amount := &f.Schema[len(f.Schema)-1]
			amount.Scale.V, amount.LogicalType.Value = 1<<30, &format.DecimalType{Scale: 1 << 30, Precision: 18}
		},
	} {
		content := withMetaData(t, sampleParquet(t, 41), change)
		if stored, messages := (valueCase{content: content}).run(t); len(stored) > 0 || !strings.Contains(messages, "damaged") {
			t.Errorf("%s: %d events were stored: %s", name, len(stored), messages)
		}
	}
}
