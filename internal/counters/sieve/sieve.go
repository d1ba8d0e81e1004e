// Package sieve finds what a shard's log lacks of the rows that it is offered, so that it doesn't log a copy which it has.
//
// Another copy changes no count. But it takes room for a whole retention, costs each replica several times what the first did,
// and is passed on by every later backup, backfill and move of keys.
//
// A row is left out only if the logged ones serve each of its readers as well and for as long, on every replica (cover.go).
// In doubt it is taken to be lacking. journal/logging-once.md goes through those readers.
package sieve

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
)

// A Source says where some rows come from.
type Source uint8

// The sources.
const (
	Exempt    Source = iota // rows that are logged as they are
	Delivered               // another shard's share of its calls
	Replayed                // another log, or this one under new groups
	Loaded                  // an import or a restore
)

// A List is the rows of one offer.
type List struct {
	Rows   []byte
	Source Source
}

// A Sieve is for some lists that will be logged together, in their order.
type Sieve struct {
	lists  []List
	rows   int                       // about how many of those it sifts
	copies map[event.Hash][]ids.Copy // by id: those that the log has, and those that it is about to get
	tiers  tiers.Set
	log    runs.Log
	cover  cover
}

// New returns one that has yet to look for any copy.
func New(lists []List, rules *record.Rules, log runs.Log, trust Trust) *Sieve {
	return &Sieve{
		lists: lists, copies: map[event.Hash][]ids.Copy{}, log: log,
		cover: cover{rules: rules, trust: trust, log: log, loggedAt: map[uint64]int64{}},
	}
}

// HasWork reports whether any row may be left out.
func (v *Sieve) HasWork() bool {
	return slices.ContainsFunc(v.lists, func(l List) bool { return l.Source != Exempt && len(l.Rows) > 0 })
}

// LookInRAM takes the copies that an index has, and the tiers that have the others. Lacking releases those.
func (v *Sieve) LookInRAM(index *ids.Index, older tiers.Set) {
	v.tiers = older
	for _, l := range v.lists {
		if l.Source != Exempt {
			v.rows += index.FindLogged(v.copies, l.Rows)
		}
	}
}

// Lacking returns what each list has that is neither in the log, nor in some steps that will precede it there, nor earlier in the
// lists. A malformed list stays as it is. It blocks.
func (v *Sieve) Lacking(unapplied []Step) ([]List, Step) {
	defer v.tiers.Release()
	v.lookOnDisk(v.decode())
	offered := stepOf(v.lists, v.rows)
	for _, earlier := range unapplied {
		earlier.eachSharedWith(offered, func(r placedRow) {
			v.copies[r.id] = append(v.copies[r.id], ids.Copy{Row: r.bytes(), Index: beingLogged})
		})
	}
	repeated := offered.repeated()
	if len(v.copies)+len(repeated) == 0 {
		return v.lists, offered
	}
	lacking := slices.Clone(v.lists)
	for i, l := range v.lists {
		if l.Source != Exempt {
			lacking[i].Rows = v.sift(l, repeated)
		}
	}
	return lacking, stepOf(lacking, 0)
}

// decode returns what to seek for each row, and exempts the lists that are malformed.
func (v *Sieve) decode() []ids.Sought {
	sought := make([]ids.Sought, 0, v.rows)
	for i := range v.lists {
		if l := &v.lists[i]; l.Source != Exempt {
			err := event.EachRow(l.Rows, func(row *event.Row) error {
				sought = append(sought, ids.Sought{ID: row.Event.Copy.ID(), Need: v.needOf(row)})
				return nil
			})
			if err != nil {
				l.Source = Exempt
			}
		}
	}
	return sought
}

func (v *Sieve) needOf(row *event.Row) ids.Need {
	need := ids.NeedOf(v.cover.rules, row)
	need.First, need.Last = row.Event.Time, row.Event.Time
	if isKeptWhole(row) {
		need.Since = 0
	}
	return need
}

// lookOnDisk ignores errors. Whatever can't be read here is met again, and reported, when the rows are counted.
func (v *Sieve) lookOnDisk(sought []ids.Sought) {
	sought = v.tiers.MayHave(sought)
	named := v.take(sought)
	if len(named) == 0 {
		return
	}
	sought = sought[:0]
	var changes []record.Change
	for _, l := range v.lists {
		_ = event.EachRow(l.Rows, func(row *event.Row) error { // a malformed list is exempt
			if id := row.Event.Copy.ID(); named[id] && l.Source != Exempt {
				byName := ids.Sought{ID: id, Need: v.needOf(row)}
				changes = v.cover.rules.AppendChanges(changes[:0], row)
				for i := range changes {
					byName.Names = append(byName.Names, ids.NamesAt(&row.Event, &changes[i]))
				}
				sought = append(sought, byName)
			}
			return nil
		})
	}
	v.take(sought)
}

// take adds the copies that the tiers list, and returns the ids that have more under names.
func (v *Sieve) take(sought []ids.Sought) (named map[event.Hash]bool) {
	found, _ := v.tiers.Copies(v.log, sought)
	named, taken := map[event.Hash]bool{}, map[event.Hash]bool{}
	for i := range found {
		id := sought[i].ID
		if len(found[i].Copies) > 0 && !taken[id] {
			v.copies[id], taken[id] = append(v.copies[id], found[i].Copies...), true
		}
		if found[i].HasNames {
			named[id] = true
		}
	}
	return named
}

func (v *Sieve) sift(l List, repeated map[uint64]bool) []byte {
	lacking := make([]byte, 0, len(l.Rows))
	_ = event.EachRow(l.Rows, func(row *event.Row) error { // it is well formed
		id, start := row.Event.Copy.ID(), len(lacking)
		lacking = v.cover.appendLacking(lacking, row, l.Source, v.copies[id])
		if repeated[id.Hi] && len(lacking) > start {
			v.copies[id] = append(v.copies[id], ids.Copy{Row: lacking[start:len(lacking):len(lacking)], Index: beingLogged})
		}
		return nil
	})
	return lacking
}
