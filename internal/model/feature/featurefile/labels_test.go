package featurefile_test

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
)

func TestALabelThatIsASlipNeedsQuotes(t *testing.T) {
	const head = "fields: {card: key, c: label}\nfeatures:\n- name: n\n  events: auth\n  by: card\n  window: 1h\n  where:\n    c: "
	for list, advice := range map[string]string{
		"[True]": "small letters", "{not: FALSE}": "small letters", "GB, FR": "[a, b]", "[GB; FR]": "[a, b]", "not [GB]": "{not:",
		"[GB,\u00a0FR]": "invisible", "[GB\u200b]": "invisible", "[“GB”, “FR”]": "straight", "[‘GB’]": "straight",
		"!= GB": "for a tag", "! GB": "for a tag", "! [GB]": "for a tag", "!in [GB]": "for a tag", "[é, ! GB]": "for a tag", "! {not: GB}": "for a tag",
		"\n    - GB\n     - FR": "same indent", "\n      -GB\n      -FR": "same indent", ">\n      GB\n": "on one line",
		"|-\n      GB\n      FR": "on one line", "\n      – GB\n      – FR": "same indent", "!!not GB": "for a tag", "&a ! GB": "for a tag", "&a GB": "",
		"[GB\n      FR] # GB FR": "commas", "\n    - GB\n      FR": "dashes", "\n      GB\n      FR": "dashes", ">-\n      GB\n      FR": "dashes",
		"[\"!GB\", !!str 05, a ! b, shop - other,\n      in store, \"on\n      line\"] # ! GB": "", ">-\n      in store\n": "", "&a\n      in store": "",
		`[true, "True", 'GB, FR', "“GB”", in store, Côte d’Ivoire, NO, 05]`: "",
	} {
		_, err := featurefile.Parse("f", []byte(head+list))
		if (err == nil) != (advice == "") || err != nil && !strings.Contains(err.Error(), advice) {
			t.Errorf("%q gives %v", list, err)
		}
	}
}
