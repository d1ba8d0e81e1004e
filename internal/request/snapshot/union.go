package snapshot

import (
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// keyed is what it takes to read one key's entries.
type keyed struct {
	family         *feature.Family
	base, idMemory int64
}

type pendingList struct {
	entries []byte
	agrees  bool // with the lead on who is a member; see Snapshot.Correction
}

const smallestEntry = event.HashSize + 3

// A union adds up each pending event once, unless the lead has applied it.
type union struct {
	keyed
	totals       tally.Totals
	ids          hashSet // the features on which each id is accounted for
	members      hashSet // the distinct features in which each member is accounted for
	rivalMembers bool    // two copies of some id name different members

	noting  bool
	changes []uint32 // if noting, a position in ids.items each time that a copy tells more of its id
}

// reset empties the union, for about so many ids and members.
func (u *union) reset(k keyed, ids, members int) {
	u.keyed, u.totals, u.rivalMembers = k, tally.Totals{}, false
	u.ids.reset(ids)
	u.members.reset(members)
}

// add works out the totals, without those of the scored event, if any. It reports false if the lists don't fit together.
func (u *union) add(k keyed, lead *Snapshot, behind []pendingList, scored *feature.Fact) (fits bool, err error) {
	copies := (len(lead.Pending)+len(lead.Recent))/smallestEntry + 2*len(behind) + 1
	u.reset(k, copies, copies)
	if scored != nil {
		u.claimID(scored)
		u.claimMembers(scored, scored.Counts&^lead.Included)
	}
	fits, err = u.addList(pendingList{lead.Pending, true})
	if !fits || len(behind) == 0 {
		return fits, err
	}
	fits, err = u.claimRecent(lead.Recent)
	for i := 0; fits && i < len(behind); i++ {
		fits, err = u.addList(behind[i])
	}
	return fits, err
}

func (u *union) addTo(totals *tally.Totals) {
	for i, f := range u.family.Features {
		totals[i].Merge(f.Kind, u.totals[i])
	}
}

func (u *union) claimRecent(recent []byte) (fits bool, err error) {
	var fact feature.Fact
	r := codec.NewReader(recent)
	for r.Len() > 0 {
		present := readEntry(&r, u.family, u.base, &fact)
		id, _ := u.claimID(&fact)
		if id == nil {
			return false, r.Err()
		}
		id.counted |= present
		u.claimMembers(&fact, present)
	}
	return r.Err() == nil, r.Err()
}

func (u *union) addList(list pendingList) (fits bool, err error) {
	var fact feature.Fact
	r := codec.NewReader(list.entries)
	for r.Len() > 0 {
		present := readEntry(&r, u.family, u.base, &fact)
		id, fresh := u.claimID(&fact)
		if id == nil || fresh != 0 && !list.agrees {
			return false, r.Err()
		}
		fresh &^= present
		if fresh != 0 {
			id.counted |= fresh
			u.totals.Add(u.family, fresh&^u.claimMembers(&fact, fresh), &fact)
		}
	}
	return r.Err() == nil, r.Err()
}

// claimID accounts for a copy, and returns the features on which its id is new. If the id's copies are too far
// apart to be sure that they are one event, only the ordered log can tell, and it returns nil.
func (u *union) claimID(fact *feature.Fact) (id *setItem, fresh uint8) {
	id = u.ids.get(fact.ID)
	u.noteMembers(id, fact)
	fresh = fact.Counts &^ id.mask
	if u.noting && (fresh != 0 || fact.Time < id.oldest || fact.Time > id.newest) {
		u.changes = append(u.changes, id.position)
	}
	id.mask |= fact.Counts
	id.oldest, id.newest = min(id.oldest, fact.Time), max(id.newest, fact.Time)
	if !tally.Near(id.oldest, id.newest, u.idMemory) {
		return nil, 0
	}
	return id, fresh
}

// has reports whether the union accounts for an id wherever another does, and as one event.
func (u *union) has(other *setItem) bool {
	id := u.ids.find(other.hash)
	if id == nil {
		return false
	}
	return other.mask&^id.mask == 0 && tally.Near(min(id.oldest, other.oldest), max(id.newest, other.newest), u.idMemory)
}

// noteMembers compares a copy's members with those of its id's other copies.
func (u *union) noteMembers(id *setItem, fact *feature.Fact) {
	for i, operand := range u.family.Operands {
		if member := fact.Operands[i].Hi; operand.Member && member != 0 {
			u.rivalMembers = u.rivalMembers || id.members[i] != 0 && id.members[i] != member
			id.members[i] = member
		}
	}
}

// claimMembers accounts for a copy's members in the distinct features of mask, and returns those that had them.
func (u *union) claimMembers(fact *feature.Fact, mask uint8) (had uint8) {
	for ; mask != 0; mask &= mask - 1 {
		if f := tally.First(u.family, mask); f.Kind == feature.Distinct {
			member, bit := u.members.get(fact.Member(f)), uint8(1)<<f.Bit
			had |= member.mask & bit
			member.mask |= bit
		}
	}
	return had
}

// shareOf is for a union that was made without a scored event. It returns the features on which the lead's recent copies
// or the totals count that event or its member. If the id's copies may be several events, sure is false.
func (u *union) shareOf(scored *feature.Fact) (counted uint8, sure bool) {
	if id := u.ids.find(scored.ID); id != nil {
		if !tally.Near(min(id.oldest, scored.Time), max(id.newest, scored.Time), u.idMemory) {
			return 0, false
		}
		counted = id.counted
	}
	for m := scored.Counts &^ counted; m != 0; m &= m - 1 {
		if f := tally.First(u.family, m); f.Kind == feature.Distinct {
			if member := u.members.find(scored.Member(f)); member != nil {
				counted |= member.mask & (1 << f.Bit)
			}
		}
	}
	return counted, true
}
