package feature

import "slices"

// Release 0.5 passes over the parts of the definitions that it doesn't know, and would then count wrongly. So a cluster takes
// none of them before version.Third, and once it has any but Notes, it coordinates the calls of that release's clients for them.

// Novelty names a key of the feature file that some definitions use and release 0.5 doesn't know, or returns "".
func Novelty(defs *Set) string {
	if slices.ContainsFunc(defs.Features, func(f *Feature) bool { return f.Notes != Notes{} }) {
		return "description or owner"
	}
	return CountingNovelty(defs)
}

// CountingNovelty is Novelty for the keys that matter to a client.
func CountingNovelty(defs *Set) string {
	if slices.ContainsFunc(defs.Fields, func(f Field) bool { return f.Prefix != 0 || f.Domain }) {
		return "a field that is a prefix or a domain"
	}
	for _, group := range defs.Groups {
		for _, f := range group.Features {
			if key := f.novelty(&defs.Schema); key != "" {
				return key
			}
		}
	}
	if slices.ContainsFunc(defs.Features, func(f *Feature) bool { return f.PlaceBy != "" }) || MisroutedByLastRelease(defs, defs.Version) {
		return "place_by"
	}
	if defs.RevisionField() != nil { // which any Latest feature needs
		return "a field of type revision"
	}
	if defs.HasLifetime() {
		return "window: " + LifetimeWindow
	}
	if defs.Lean {
		return "retention: " + LeanRetention
	}
	if defs.Shortened {
		return "an id_memory that has been shortened"
	}
	return ""
}

func (f *Feature) novelty(schema *Schema) string {
	switch {
	case f.Kind.IsRecent():
		return f.Kind.Key()
	case f.Calendar != nil && f.Calendar.Period == "year":
		return "window: year"
	case slices.ContainsFunc(f.Group.By, func(number uint8) bool { return schema.Fields[number].Type == Integer }):
		return "an integer in by"
	case slices.ContainsFunc(f.Where, func(filter Filter) bool { return filter.Any != nil || filter.Between != nil }):
		return "a filter with any, or with from and to"
	}
	return ""
}

// MisroutedByLastRelease reports that a coordinator of release 0.5 would send keys to the wrong shards, under a version that led to defs.
func MisroutedByLastRelease(defs *Set, version uint32) bool {
	return slices.ContainsFunc(defs.Groups, func(f *Group) bool { return f.PlaceBy != "" && f.Since <= version })
}
