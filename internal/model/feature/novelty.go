package feature

import "slices"

// Release 0.5 passes over the parts of the definitions that it doesn't know, and would then count wrongly. So a cluster takes
// none of them before version.Third, and once it has any, it coordinates the calls of that release's clients for them.

// Novelty names a key of the feature file that some definitions use and release 0.5 doesn't know, or returns "".
func Novelty(defs *Set) string {
	if slices.ContainsFunc(defs.Features, func(f *Feature) bool { return f.PlaceBy != "" }) || MisroutedByLastRelease(defs, defs.Version) {
		return "place_by"
	}
	if defs.RevisionField() != nil { // which any Latest feature needs
		return "a field of type revision"
	}
	if i := slices.IndexFunc(defs.everyFeature(), func(f *Feature) bool { return f.Kind.IsRecent() }); i >= 0 {
		return defs.everyFeature()[i].Kind.Key()
	}
	if defs.Lean {
		return "retention: " + LeanRetention
	}
	if defs.Shortened {
		return "an id_memory that has been shortened"
	}
	return ""
}

// MisroutedByLastRelease reports that a coordinator of release 0.5 would send keys to the wrong shards, under a version that led to defs.
func MisroutedByLastRelease(defs *Set, version uint32) bool {
	return slices.ContainsFunc(defs.Groups, func(f *Group) bool { return f.PlaceBy != "" && f.Since <= version })
}
