package importer

import (
	"fmt"
	"slices"

	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/intake"
)

// A networkUse is a feature that needs a network. One that an export lacks can't be derived from the hashed address.
type networkUse struct {
	feature *feature.Feature
	network feature.Field
}

type networkUses []networkUse

func findNetworkUses(defs *feature.Set) (uses networkUses) {
	for _, f := range defs.Features {
		for number, field := range defs.Fields {
			if field.Type == feature.Network && f.Needs.Has(uint8(number)) {
				uses = append(uses, networkUse{f, field})
			}
		}
	}
	return uses
}

// appendMissed warns of each feature that would count an exported event now, but for a network that it lacks.
func (uses networkUses) appendMissed(warnings []intake.Warning, e *intake.Event, now int64) []intake.Warning {
	has := func(name string) bool {
		return slices.ContainsFunc(e.Fields, func(f intake.Field) bool { return f.Name() == name })
	}
	for _, use := range uses {
		f, network := use.feature, use.network
		if has(network.From) && !has(network.Name) && e.Time.UnixMilli() >= f.WindowStart(now) && slices.Contains(f.Events, e.Type) {
			warnings = append(warnings, intake.Warning{Field: network.Name, Message: fmt.Sprintf(
				"%s can't be derived from a hashed %s, so %s lacks this event", network.Name, network.From, f.Name)})
		}
	}
	return warnings
}
