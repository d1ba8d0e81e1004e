package featurefile_test

import (
	"encoding/json"
	"runtime"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestAFileIsRefusedBeforeItsAliasesAreSpelledOut(t *testing.T) {
	nested := func(list string) string {
		return sharingWhere(4, 20, "{any: [&item {l0: &list ["+list+"], l1: *list, l2: *list, l3: *list}"+strings.Repeat(", *item", 15)+"]}")
	}
	for name, file := range map[string]string{
		"long values":    nested(series(`"%01000d"`, 16)),
		"short values":   nested(series("%d", 256)),
		"one long value": sharingWhere(1, 500, "{l0: "+strings.Repeat("x", 100<<10)+"}"),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := featurefile.Parse("aliases.yaml", []byte(file))
		runtime.ReadMemStats(&after)
		if err == nil || !strings.Contains(err.Error(), "line 2: the aliases up to here") {
			t.Errorf("%s: got the error %v", name, err)
		}
		if taken := after.TotalAlloc - before.TotalAlloc; taken > 40*storedLimit {
			t.Errorf("%s: reading %d KiB allocated %d MiB", name, len(file)>>10, taken>>20)
		}
	}
}

func TestAliasesMayFillTheStoredDefinitions(t *testing.T) {
	defs := parse(t, sharingWhere(1, 300, "{l0: ["+series("%d", 256)+"]}"))
	if size := len(must.Get(json.Marshal(defs))); size < storedLimit {
		t.Errorf("the definitions take only %d bytes", size)
	}
}

func TestAnAliasInsideItsOwnAnchorIsRefused(t *testing.T) {
	for _, where := range []string{"{any: [*where]}", "{l0: *where}", "{l0: &list [a, *list]}", "{any: &all [{any: *all}]}"} {
		if _, err := featurefile.Parse("loop.yaml", []byte(sharingWhere(1, 2, where))); err == nil {
			t.Errorf("%s was taken", where)
		}
	}
}
