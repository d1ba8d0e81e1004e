package importer

import (
	"slices"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
)

// networks are the declared fields that are derived from an address. A hashed address gives none.
type networks []feature.Field

func findNetworks(defs *feature.Set) networks {
	return slices.DeleteFunc(slices.Clone(defs.Fields), func(f feature.Field) bool { return f.Type != feature.Network })
}

// noteMissing widens the gaps by each network that an exported event should have, and lacks.
func (all networks) noteMissing(gaps *feature.Gaps, e *intake.Event) {
	has := func(name string) bool {
		return slices.ContainsFunc(e.Fields, func(f intake.Field) bool { return f.Name() == name })
	}
	for _, network := range all {
		if has(network.From) && !has(network.Name) {
			gaps.Fields.Raise(network.Name, e.Time.UnixMilli()+1)
		}
	}
}
