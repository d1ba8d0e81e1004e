package importer

import (
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/ops/formats/source"
)

// keptColumns follows which of source.Options.Keep a scan's workers have found.
type keptColumns struct {
	names []string
	found []atomic.Bool
}

// newKeptColumns also has the options ignore those that the feature file doesn't declare.
func newKeptColumns(o *source.Options, declared []string) *keptColumns {
	roles := *o
	roles.Fields = declared
	for _, name := range o.Keep {
		if _, known := roles.Role(name); !known {
			o.Ignore = append(slices.Clip(o.Ignore), name)
		}
	}
	return &keptColumns{o.Keep, make([]atomic.Bool, len(o.Keep))}
}

func (k *keptColumns) note(place int) {
	if !k.found[place].Load() { // so that the workers share the cache line
		k.found[place].Store(true)
	}
}

// checkAllFound keeps a typo from turning into an empty column.
func (k *keptColumns) checkAllFound() error {
	for i, name := range k.names {
		if !k.found[i].Load() {
			return fmt.Errorf("--keep %s: no row has that column", name)
		}
	}
	return nil
}
