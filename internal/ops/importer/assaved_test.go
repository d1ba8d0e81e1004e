package importer

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func zstdOf(text string) string {
	packer := must.Get(zstd.NewWriter(nil))
	defer packer.Close()
	return string(packer.EncodeAll([]byte(text), nil))
}

func TestFilesLoadAsOtherToolsWriteThem(t *testing.T) {
	const nulls, table = "cc=__HIVE_DEFAULT_PARTITION__", "id,type,time\na,auth,NOW\n"
	const skippable = "\x2a\x4d\x18\x04\x00\x00\x00size"
	country, asNumber := renaming("cc", "country"), renaming("cc", "country")
	asNumber.AsNumber = []string{"cc"}
	want, _ := load(t, line("a", ""), Reading{})
	for name, test := range map[string]valueCase{
		"JSON in the folder for nulls":    {folder: nulls, content: line("a", ""), reading: country},
		"the same, as numbers":            {folder: nulls, content: line("a", ""), reading: asNumber},
		"CSV in the folder for nulls":     {folder: nulls, content: table, reading: country},
		"Parquet in the folder for nulls": {folder: nulls, content: parquetRow(t, "id", parquet.String(), "a"), reading: country},
		"zstd after a skippable frame":    {content: "\x50" + skippable + zstdOf(withTimes(table))},
		"the last kind of those":          {content: "\x5f" + skippable + zstdOf(withTimes(table))},
		"nulls for an export's keys":      {content: strings.Replace(line("a", ""), "{", `{"hashed":null,"export_note":null,`, 1)},
	} {
		if got, messages := test.run(t); len(want) == 0 || messages != "" || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %d other events; %s", name, len(got), messages)
		}
	}
}

func TestARefusalSaysWhatToDo(t *testing.T) {
	storeNothing(t, map[string]valueCase{
		"xz":                {content: "\xfd7zXZ\x00\x00", want: "unpack it"},
		"a window of 2 GiB": {content: "\x28\xb5\x2f\xfd\x00\xa8\x09\x00\x00x", want: "zstd -d --long=31"},
		"a row of words":    {content: "id,type,time,card\nabc,refund,pending,tok\na,auth,NOW,c\n", want: "--one-header"},
	})
}

func TestARowOfUnknownNamesUnderAHeaderStopsTheImport(t *testing.T) {
	const header, row = "id,type,time,card\n", "a,auth,NOW,c\n"
	storeNothing(t, map[string]valueCase{
		"a row of types":                 {content: header + "string,string,timestamp,string\n" + row, want: "--one-header"},
		"unknown names that repeat":      {content: header + "ref,kind,at,ref\n" + row, want: "--one-header"},
		"a header under a header":        {content: header + "txn,kind,at,shop\n" + row, want: "--one-header"},
		"a header with one name twice":   {content: header + row + "name,kind,at,name\n" + row, want: "--one-header"},
		"the same, under another header": {content: header + "name,type,time,name\n" + row, want: "--one-header"},
	})
}

func TestALonePipeWithARenamedColumnNeedsNoTemporaryFile(t *testing.T) {
	table := strings.Replace(manyRows(20_000), "card", "pan", 1)
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c)
	pipes := []string{pipeOf(t, table), pipeOf(t, gzipped(table)), pipeOf(t, zstdOf(table))}
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	for _, pipe := range pipes {
		o.Files, o.Reading, o.Stream = []string{pipe}, renaming("pan", "card").scaled(0), pipe != pipes[0]
		if report, err := Run(t.Context(), o); err != nil || report.Loaded != 20_000 || len(c.Distinct()) != 20_000 {
			t.Errorf("got %+v, %v", report, err)
		}
	}
}

func TestAPipeLosesNothingToTheLookForALaterHeader(t *testing.T) {
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c)
	o.Files, o.Reading = []string{pipeOf(t, manyRows(20_000)+withTimes("id,kind,time\na,auth,NOW\n"))}, renaming("kind", "type").scaled(0)
	if _, err := Run(t.Context(), o); err != nil || len(c.Distinct()) != 20_001 {
		t.Errorf("%d events were stored: %v", len(c.Distinct()), err)
	}
}
