package control

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/must"
)

// The messages are as the commands of release 0.5 send them, but for the members inside a place, a mark or a source.
func TestEachCoverageChangeIsOneMessageOfTheLastRelease(t *testing.T) {
	for members, want := range map[string]CoverageChange{
		`"demote": true`:     new(Demote),
		`"final_backup": {}`: new(NameFinalBackup),
		`"yield": {}`:        new(Yield),
		`"promote": true`:    new(Promote),
		`"yield": {}, "promote": true, "claimed": true`: &Promote{Past: new(region.Mark), Claimed: true},
		`"wrote": {}`:                        new(NoteBackup),
		`"followed_by": {}`:                  new(NoteStandby),
		`"forget_standbys": true`:            new(DropStandbys),
		`"begin": {}, "rewind_ms": 5`:        &BeginRestore{GoBack: GoBack{Before: 5}},
		`"definitions": null, "replaces": 3`: &TakeFeatures{Replaces: 3},
		`"ceiling": {"version": 3}`:          &LowerGaps{To: Ceiling{Version: 3}},
		`"regain_trust": true`:               new(RegainTrust),
		`"rewind_ms": 5`:                     &GoBack{Before: 5},

		`"positions": [{}], "from_ms": 1, "retention_ms": 2, "trusted": true`: &AdvanceRestore{
			Positions: []region.Position{{}}, From: 1, Retention: 2, Trusted: true,
		},
		`"positions": [{}], "end": {}, "has_erased": 0, "topics": [{}]`: &EndRestore{
			AdvanceRestore: AdvanceRestore{Positions: []region.Position{{}}}, HasErased: new(0), Topics: cluster.Topics{{}},
		},
	} {
		want.GoBy(Basis{Term: 7, Incarnation: 9})
		theirs, ours := []byte(`{"term": 7, "life": "9", `+members+`}`), EncodeLegacyCoverage(want)
		for _, message := range [][]byte{theirs, ours} {
			if got := must.Get(DecodeLegacyCoverage(message)); !reflect.DeepEqual(got, want) {
				t.Errorf("%s gave %T%+[2]v", message, got)
			}
		}
		if got := membersOf(t, ours); !slices.Equal(got, membersOf(t, theirs)) {
			t.Errorf("for %s, we send %v", members, got)
		}
	}
}

func membersOf(t *testing.T, message []byte) []string {
	var members map[string]any
	must.Succeed(t, json.Unmarshal(message, &members))
	return slices.Sorted(maps.Keys(members))
}

func TestNoDirectChangeAltersTheMapThatItIsGiven(t *testing.T) {
	m := must.Get(cluster.NewMap("test", "f", []cluster.Node{{ID: 1}}, 1, 1, featurefile.Reference()))
	before := string(must.Get(json.Marshal(m)))
	for _, kind := range Kinds {
		c := must.Get(kind.Decode([]byte("null")))
		if got := KindOf(c).Name; got != kind.Name {
			t.Errorf("%s has the type of %s", kind.Name, got)
		}
		if kind.Direct {
			_, _ = c.Apply(m, 1) // it may refuse, but not panic
		}
		if string(must.Get(json.Marshal(m))) != before {
			t.Fatalf("%s has altered the map that it was given", kind.Name)
		}
	}
}
