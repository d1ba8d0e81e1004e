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
		"\n    - GB\n     - FR": "same indent", "\n      -GB\n      -FR": "same indent", ">\n      GB\n": "line end",
		"|-\n      GB\n      FR": "line end", "\n      – GB\n      – FR": "same indent", "!!not GB": "for a tag", "&a ! GB": "for a tag", "&a GB": "",
		"[\"!GB\", !!str 05, a ! b, shop - other, in\n      store] # ! GB": "", ">-\n      GB\n": "",
		`[true, "True", 'GB, FR', "“GB”", in store, Côte d’Ivoire, NO, 05]`: "",
	} {
		_, err := featurefile.Parse("f", []byte(head+list))
		if (err == nil) != (advice == "") || err != nil && !strings.Contains(err.Error(), advice) {
			t.Errorf("%q gives %v", list, err)
		}
	}
}
