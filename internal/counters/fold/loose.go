package fold

import (
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A bound that was carried before version.Fourth is loose: another carried copy of its event can displace it, and lift the flag.
// That is right for a tip, which is carried beside its payment. It is wrong if the bound has stood alone, since events were forgotten
// for it. The rows are alike in both cases, so a fold goes by when they were logged, and has the second kind logged again as firm.

// MadeFirm marks such a row among those that are rescued.
const MadeFirm = event.Home

// loggedApart is more than lies between two rows that were carried together, even if a slow restore or import brings them.
const loggedApart = feature.Hour

func isLoose(e *event.Event) bool { return e.CarriedAs() == event.CarriedPrefix && len(e.Tags()) == 0 }

// makeFirm takes the copies of one event in a lifetime feature, by their rank.
func (r *rescue) makeFirm(f *feature.Feature, ranked []lifetimeCopy) {
	if f.Carried == nil {
		return
	}
	at := slices.IndexFunc(ranked, func(c lifetimeCopy) bool { return c.Index < r.pieces[0].index && c.Bounds(f) })
	if at <= 0 || !ranked[at].loose || !ranked[at].Exceeds(f, &ranked[0].Change) {
		return
	}
	bound := ranked[at]
	isFirmAlready := func(c lifetimeCopy) bool { return c.Firm && c.Bounds(f) && !bound.Exceeds(f, &c.Change) }
	if slices.ContainsFunc(ranked, isFirmAlready) || !r.cameApart(f, bound.Index, ranked[0].Index) {
		return
	}
	var row event.Row
	_, _ = row.Decode(bound.Row) // it has been decoded before
	var only feature.Selection
	only[f.Slot] = f.Bits()
	r.rows = event.AppendRow(r.rows, MadeFirm, only.Groups(), r.Rules.Defs.AppendCarriedFor(nil, &row.Event, &only, event.BoundPrefix))
}

// cameApart reports that an entry was logged long after another, and not while shards were sending each other old rows, in any order.
func (r *rescue) cameApart(f *feature.Feature, earlier, later uint64) bool {
	if r.Rules.Defs.Resharding() || f.AwaitsBackfill() {
		return false
	}
	from := r.Log.LoggedAt(earlier)
	return from != 0 && r.Log.LoggedAt(later) > max(from, f.FilledAt)+loggedApart
}
