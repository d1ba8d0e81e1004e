package fold

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
)

// keep has the fold's tier list a log entry under a key.
func (l *lane) keep(key event.Hash, index uint64) {
	l.ids.add(key, 0, index, 0)
	if key != ids.Key(key) || index == ids.ByKey {
		l.long++
	}
}

// keepNew is keep for a row whose id has no other copy. A guest is listed only for as long as it matters,
// and so is an event that a lean log is pruned of.
func (l *lane) keepNew(row *event.Row, index uint64) {
	stay := tiers.WholeStay
	needed, leaves := l.Rules.Retention.EventAge(row.Event.Type)
	if row.Flags == 0 {
		needed, leaves = l.Rules.Defs.NeededFor(row), true
	}
	if leaves {
		stay = l.Policy.StayFor(needed)
		l.departing[stay] = max(l.departing[stay], row.Event.Time+needed)
	}
	l.ids.add(ids.Key(row.Event.Copy.ID()), 0, index, uint32(stay))
}

func (f *Fold) tierInfo(run runs.Info) tiers.Info {
	return f.Base.IDs.Next(tiers.Info{After: run.After, Through: run.Through, First: f.first, Last: f.last, Version: f.version, Departures: f.departures})
}

// writeTier returns none for a fold without rows.
func (f *Fold) writeTier(run runs.Info) (tiers.Set, error) {
	if f.count == 0 {
		return nil, nil
	}
	most := tiers.Counts{Keys: f.byListing.items, Entries: f.byListing.items, Long: f.longEntries}
	t, err := f.IDFolder.Write(f.ForTiers(), f.tierInfo(run), most, f.eachEntry)
	if err != nil {
		return nil, err
	}
	return tiers.Set{t}, nil
}

// eachEntry uses no lane, so that those can make the run meanwhile.
func (f *Fold) eachEntry(visit func(tiers.Entry)) (err error) {
	var on table
	defer on.free()
	for part := 0; part < len(f.byListing.parts) && err == nil; part++ {
		err = f.byListing.eachIn(part, &on, f.Pace, func(sameKey []item) error {
			eachEntryOf(sameKey, visit)
			return nil
		})
	}
	return err
}

func eachEntryOf(sameKey []item, visit func(tiers.Entry)) {
	if len(sameKey) > 1 {
		slices.SortFunc(sameKey, func(a, b item) int { return cmp.Or(cmp.Compare(a.wide, b.wide), cmp.Compare(a.narrow, b.narrow)) })
	}
	for i := range sameKey {
		if i == 0 || sameKey[i].wide != sameKey[i-1].wide {
			visit(tiers.Entry{Key: sameKey[i].key(), Index: sameKey[i].wide, Stay: tiers.Stay(sameKey[i].narrow)})
		}
	}
}
