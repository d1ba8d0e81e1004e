package featurefile_test

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestAWrittenFileKeepsNamesThatMeanSomethingInYAML(t *testing.T) {
	const text = `fields: {"@": ip, net: {network: <@>, v4_bits: 24, v6_bits: 48}, c: label}
features:
  - {name: "@", events: [<@>, z], by: [<@>], window: 2h, reset_on: {events: [a]}, where: {c: ["\" null, a:]", "null"]}}
  - {name: "b", events: [a], by: [net], window: 2h, distinct: <@>, reply_to: [<@>]}
`
	const filtered = `fields: {"@": label, card: key}
features:
  - {name: "a", events: [a], by: [card], window: 2h, reset_on: {events: [<@>]}, where: {@: ["x"]}}
`
	for _, name := range []string{"null", "Null", "NULL", "b:", "b::", "b:c", "null:", "not-null", "true", "05", "2027-01-01"} {
		for _, text := range []string{text, filtered} {
			defs := must.Get(featurefile.Parse("f", []byte(strings.NewReplacer("<", `"`, ">", `"`, "{@", `{"`+name+`"`, "@", name).Replace(text))))
			if got, err := featurefile.Parse("f", []byte(defs.File())); err != nil || !got.Matches(defs) {
				t.Errorf("%s: %v in\n%s", name, err, defs.File())
			}
			ofLastRelease := strings.NewReplacer("<", "", ">", "", "@", name).Replace(text)
			if got, err := featurefile.ParseWritten(ofLastRelease); err != nil || !got.Matches(defs) {
				t.Errorf("%s without quotes: %v", name, err)
			}
		}
	}
}
