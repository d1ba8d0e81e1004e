package feature

import (
	"fmt"
	"slices"

	"example.com/velocity/internal/model/missing"
)

// Misfits are the groups that arrange wouldn't make of their features today. A feature has been given another PlaceBy, or the id
// memory has been shortened, or a short window burdens a long one's record, as release 0.5 allowed, or it ranks copies
// as release 0.6 did, or a dropped feature keeps the log long.
// An idle cluster replaces them by itself, through understudies (regroup.go), so no value is flagged.
//
// A backfill can take hours. So a misfit waits until its understudies are sure to be whole, and gives way to an operator's change
// and to a new gap.
type Misfits struct{ defs *Set }

// MisfitsOf returns those of some definitions.
func MisfitsOf(defs *Set) Misfits { return Misfits{defs} }

// Replacing returns the definitions that follow, and begin to replace the misfits that are ready. It returns nil if none is.
func (m Misfits) Replacing(now int64) *Set {
	if m.defs.Backfilling || m.defs.Refilling || len(m.defs.Restoring) > 0 {
		return nil
	}
	var next *Set
	free := m.defs.draft().freeSlots()
	for _, misfit := range m.defs.Groups {
		heirs := m.heirsOf(misfit, free)
		if heirs == nil || m.obstacle(misfit, now) != "" {
			continue
		}
		if free -= len(heirs); next == nil {
			next = m.defs.Fencing()
		}
		for _, features := range heirs {
			group := next.draft().addGroup(features[0].PlaceBy)
			group.Automatic = true
			for _, f := range features {
				next.draft().addUnderstudy(group, next.Feature(f.Name))
			}
		}
	}
	if next == nil {
		return nil
	}
	return next.clone()
}

// Moving names the features whose misfits are being replaced. If there are any, the backfill does nothing else for the features or their gaps.
func (m Misfits) Moving() (names []string) {
	for _, f := range m.defs.Dropped {
		if f.Understudy && f.Group.Automatic {
			names = append(names, f.Name)
		}
	}
	return names
}

// PutOff is Set.Fencing without the understudies of misfits, so that the fence needn't wait for them.
func (m Misfits) PutOff() *Set {
	next := m.defs.Fencing()
	next.draft().dropGroups(func(f *Group) bool { return f.Automatic && !f.Replaced && next.isSpare(f) })
	return next.clone()
}

// heirsOf returns the groups that should take a group's place, or nil if it is no misfit, or too few slots are free for better ones.
func (m Misfits) heirsOf(group *Group, freeSlots int) arrangement {
	asked := group.unmetWish() != "" || len(group.shown()) > 0 && m.defs.draft().prolongsLog(group)
	if !asked && !hasBurden(group.Features) {
		return nil
	}
	heirs := arrange(group.shown(), freeSlots)
	if len(heirs) > freeSlots || !asked && (len(heirs) > freeSlots-spareSlots || slices.ContainsFunc(heirs, hasBurden)) {
		return nil
	}
	return heirs
}

// obstacle says why a group's features can't move to new groups now, or returns "".
func (m Misfits) obstacle(group *Group, now int64) string {
	if group.IsLifetime {
		return "it has a lifetime window. To move it, add it again under another name"
	}
	if m.defs.predatesRisk(group) && !m.hasOutlastedRisk(group, now) {
		return "it is older than an accepted risk, so the log may lack events that it counts. It will move by itself once those no longer count"
	}
	logFrom, gapsEnd := m.defs.knownLogFrom(), m.defs.gapsEnd()
	for _, f := range group.shown() {
		if !m.defs.hasAllOf(max(logFrom, gapsEnd(f)), f, now) {
			return "the log doesn't cover the window of " + f.Name + " yet. It will move by itself once it does"
		}
	}
	return ""
}

// hasOutlastedRisk reports that no event from before the last accepted risk matters to a group's features any more.
func (m Misfits) hasOutlastedRisk(group *Group, now int64) bool {
	needsThem := func(f *Feature) bool { return now-earliestRead-f.retention() <= m.defs.RenewedBy+missing.DerivedSlack }
	return m.defs.RenewedBy != 0 && !slices.ContainsFunc(group.shown(), needsThem)
}

// caveats names the features that don't get their PlaceBy, their shorter id memory or today's ranking at once.
func (m Misfits) caveats(now int64) (caveats []string) {
	for _, group := range m.defs.Groups {
		wish := group.unmetWish()
		if wish == "" {
			continue
		}
		why := m.obstacle(group, now)
		if why == "" && m.heirsOf(group, m.defs.draft().freeSlots()) == nil {
			why = fmt.Sprintf("the cluster has no room for more groups, of at most %d", MaxGroups)
		}
		if why != "" {
			caveats = append(caveats, fmt.Sprintf("%s, since %s.", wish, why))
		}
	}
	return caveats
}

// unmetWish says how a shown feature of the group differs from what the feature file asks for, or returns "".
func (f *Group) unmetWish() string {
	for _, each := range f.shown() {
		switch {
		case each.PlaceBy != f.PlaceBy:
			return each.Name + " stays on its present shards"
		case f.FormerIDRule != nil:
			return "The group of " + each.Name + " keeps its longer id memory"
		case f.misranks && each.TellsCopiesApart():
			return each.Name + " still goes by an event's earliest copy, whatever its revision"
		}
	}
	return ""
}
