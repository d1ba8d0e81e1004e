package featurefile_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// storedLimit is what a cluster's definitions may take.
const storedLimit = 384 << 10

// series joins copies of a format, which it fills with the numbers from zero on.
func series(format string, count int) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(items, ", ")
}

// sharingWhere returns a file whose features share one where, through an alias.
func sharingWhere(labels, features int, where string) string {
	const rest = "events: auth, by: card, window: 1h, where: "
	return fmt.Sprintf("fields: {card: key, %s}\nfeatures: [{name: first, %s&where %s}, %s]\n",
		series("l%d: label", labels), rest, where, series("{name: f%d, "+rest+"*where}", features-1))
}

// The shorter its values are, the more a shown file outgrows the stored definitions.
func TestTheLargestDefinitionsThatAClusterTakesCanBeShownAndApplied(t *testing.T) {
	letters := strings.Join(strings.Split("abcdefghijklmopqrstuvwxzABCDEFGHIJKLMOPQRSTUVWXZ0123456789", ""), ", ")
	for _, list := range []string{series(`"4%05d"`, 256), series("%d", 256), letters} {
		withFeatures := func(count int) *feature.Set {
			return parse(t, sharingWhere(20, count, "{"+series("l%d: ["+list+"]", 20)+"}"))
		}
		stored := func(defs *feature.Set) int { return len(must.Get(json.Marshal(defs))) }
		defs := withFeatures(2 + (storedLimit-stored(withFeatures(2)))/(stored(withFeatures(3))-stored(withFeatures(2))))
		if shown, err := featurefile.Parse("shown.yaml", []byte(defs.File())); err != nil || !defs.Matches(shown) {
			t.Errorf("definitions of %d bytes are shown in %d, and reading those gives %v", stored(defs), len(defs.File()), err)
		}
	}
}
