package featurefile_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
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

func TestKnownBugAShownFileWithASharedListIsRefused(t *testing.T) {
	defs := parse(t, sharingWhere(1, 110, "{l0: ["+series(`"4%05d"`, 256)+"]}"))
	if size := len(must.Get(json.Marshal(defs))); size > storedLimit {
		t.Fatalf("no cluster takes definitions of %d bytes", size)
	}
	_, err := featurefile.Parse("shown.yaml", []byte(defs.File()))
	knownbug.Shows(t, "features apply refuses what features show prints", err, "a feature file can be at most")
}
