package featurefile_test

import (
	"errors"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAListThatLacksACommaOrDashPassesForOneLabel(t *testing.T) {
	const head = "fields: {card: key, country: label}\nfeatures:\n- name: n\n  events: auth\n  by: card\n  window: 1h\n  where:\n    country: "
	for _, list := range []string{"[GB\n      FR]", "\n    - GB\n      FR", "\n      GB\n      FR"} {
		var broken error
		if _, err := featurefile.Parse("f", []byte(head+list)); err == nil {
			broken = errors.New("the filter matches only the label GB FR")
		}
		knownbug.Shows(t, "YAML joins the lines of a list", broken)
	}
}
