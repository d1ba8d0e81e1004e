package importer

import (
	"slices"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

// derivedFields are those that are derived from an identifier, such as a network. A hashed identifier gives none.
type derivedFields []feature.Field

func findDerived(defs *feature.Set) derivedFields {
	return slices.DeleteFunc(slices.Clone(defs.Fields), func(f feature.Field) bool { return !f.IsDerivedFromHash() })
}

// noteMissing widens the gaps by each of them that an exported event should have, and lacks.
func (all derivedFields) noteMissing(gaps *missing.Gaps, e *intake.Event) {
	has := func(name string) bool {
		return slices.ContainsFunc(e.Fields, func(f intake.Field) bool { return f.Name() == name })
	}
	for _, field := range all {
		if has(field.From) && !has(field.Name) {
			gaps.Fields.Raise(field.Name, e.Time.UnixMilli()+1)
		}
	}
}
