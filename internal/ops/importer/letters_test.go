package importer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestTAndFAreLettersOnlyIfSomeFileHasAnotherLetter(t *testing.T) {
	c := startWith(t, "fields: {code: label}\nfeatures: [{name: n, events: auth, by: code, window: 30d}]")
	table := func(codes string) string {
		var rows strings.Builder
		for code := range strings.FieldsSeq(codes) {
			rows.WriteString("a,auth," + stamp + "," + code + "\n")
		}
		return "id,type,time,code\n" + rows.String()
	}
	part := "id,type,time\na,auth," + stamp + "\n"
	for name, test := range map[string]struct {
		files  map[string]string
		loaded int64
	}{
		"beside true":  {map[string]string{"a.csv": table("t f") + table("true false")}, 2},
		"beside Y":     {map[string]string{"a.csv": table("t f Y N T F")}, 4},
		"a total":      {map[string]string{"a.csv": table("t f") + "Total,,,x\n"}, 0},
		"a folder":     {map[string]string{"code=t/a.csv": part}, 0},
		"two folders":  {map[string]string{"code=f/a.csv": part, "code=m/a.csv": part}, 2},
		"a short part": {map[string]string{"a.csv": table("f f"), "b.csv": table("m f")}, 4},
		"sorted":       {map[string]string{"a.csv": table(strings.Repeat("f ", 20_000) + "m")}, 20_001},
	} {
		o, dir := optionsFor(t, c, ""), t.TempDir()
		o.Files, o.DryRun = nil, true
		for path, text := range test.files {
			path = filepath.Join(dir, path)
			must.Succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
			must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
			o.Files = append(o.Files, path)
		}
		if report, err := Run(t.Context(), o); err != nil || report.Loaded != test.loaded {
			t.Errorf("%s: got %+v, %v", name, report.Totals, err)
		}
	}
}
