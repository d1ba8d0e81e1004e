package server

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

var leftOutOfDigest = []string{
	"Set.Expired", "Set.FormerIDMemory", "Set.LogFrom", "Set.Completed", "Set.Waived", "Set.RevisionRule", // by Set.AsInFirstVersion
	"Set.Resumes",                                                              // until version.Second
	"Feature.PlaceBy", "Feature.Switching", "Group.PlaceBy", "Group.Automatic", // until version.Third
	"Field.Revision", "Feature.Latest", "Feature.Depth", "Feature.Lifetime", // likewise
	"IDRule.Shortened", "Group.FormerIDRule", "Set.LogRule",
	"Field.Prefix", "Field.Domain", "Filter.Between", "Filter.Any", "Feature.Notes",
	"Routing.Origins", "Routing.Returning",
	"Set.RenewedBy", // until version.Fourth
}

// fieldsOf returns a struct's fields. For a Set those are the fields of its three parts, as in its JSON and in the release's own type.
func fieldsOf(of reflect.Type) (fields []reflect.StructField) {
	for field := range of.Fields() {
		if of == reflect.TypeFor[feature.Set]() && field.Anonymous && field.Tag == "" {
			fields = slices.AppendSeq(fields, field.Type.Fields())
		} else {
			fields = append(fields, field)
		}
	}
	return fields
}

// addMembers collects the name of each digested JSON member that a value of a type can have, at any depth.
func addMembers(members []string, of reflect.Type) []string {
	switch of.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return addMembers(members, of.Elem())
	case reflect.Struct:
		for _, field := range fieldsOf(of) {
			if slices.Contains(leftOutOfDigest, of.Name()+"."+field.Name) {
				continue
			}
			tag := field.Tag.Get("json")
			member := of.Name() + "." + field.Name + ":" + tag
			if (field.IsExported() || field.Anonymous) && tag != "-" && !slices.Contains(members, member) {
				members = addMembers(append(members, member), field.Type)
			}
		}
	default:
	}
	return members
}

// A node of release 0.4 drops the nested members that it doesn't know, and refuses a peer whose digest then differs.
func TestPeersDigestOnlyMembersThatTheLastReleaseKeeps(t *testing.T) {
	var m cluster.Map
	var members []string
	for _, part := range []any{m.Shards, m.Control, m.Features} {
		members = addMembers(members, reflect.TypeOf(part))
	}
	if known := strings.Fields(string(must.Get(os.ReadFile("testdata/digested-by-0.4.txt")))); !slices.Equal(members, known) {
		t.Errorf("the digested members are now\n%s", strings.Join(members, "\n"))
	}
}
