package snapshot

import (
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// lists are all that the replies to one request list.
type lists struct {
	family         *feature.Family
	base, idMemory int64
	pending        []byte        // the lead's
	recent         []byte        // likewise
	behind         []pendingList // the other replicas' lists that differ from the lead's
}

type pendingList struct {
	entries []byte
	agrees  bool // with the lead on who is a member; see Snapshot.Correction
}

// mostEntries bounds their entries, even if each list ends in a broken one.
func (l *lists) mostEntries() int {
	entries := len(l.pending)/event.HashSize + len(l.recent)/event.HashSize + 2
	for _, list := range l.behind {
		entries += len(list.entries)/event.HashSize + 1
	}
	return entries
}

// A union adds up each pending event once, unless the lead has applied it.
type union struct {
	*lists
	totals  tally.Totals
	ids     hashSet // the features on which each id is accounted for
	members hashSet // the distinct features in which each member is accounted for
}

// add works out the totals, without those of the scored event, if any. It reports false if the lists don't fit together.
func (u *union) add(l *lists, scored *feature.Fact, included uint8) (fits bool, err error) {
	u.lists, u.totals = l, tally.Totals{}
	copies := l.mostEntries() + 1
	u.ids.reset(copies)
	u.members.reset(copies * feature.MaxOperands)
	if scored != nil {
		u.claimID(scored)
		u.claimMembers(scored, scored.Counts&^included, false)
	}
	fits, err = u.addList(pendingList{l.pending, true})
	if !fits || len(l.behind) == 0 {
		return fits, err
	}
	fits, err = u.claimRecent()
	if !fits {
		return false, err
	}
	for _, list := range l.behind {
		fits, err = u.addList(list)
		if !fits {
			return false, err
		}
	}
	return true, nil
}

func (u *union) claimRecent() (fits bool, err error) {
	var fact feature.Fact
	r := codec.NewReader(u.recent)
	for r.Len() > 0 {
		present := readEntry(&r, u.family, u.base, &fact)
		if id, _ := u.claimID(&fact); id == nil {
			return false, r.Err()
		}
		u.claimMembers(&fact, present, false)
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
			id.added |= fresh
			u.totals.Add(u.family, fresh&^u.claimMembers(&fact, fresh, true), &fact)
		}
	}
	return r.Err() == nil, r.Err()
}

// claimID accounts for a copy, and returns the features on which its id is new. If the id's copies are too far
// apart to be sure that they are one event, only the ordered log can tell, and it returns nil.
func (u *union) claimID(fact *feature.Fact) (id *setItem, fresh uint8) {
	id = u.ids.get(fact.ID)
	if id.oldest > id.newest {
		id.operands = fact.Operands
	}
	fresh, id.mixed = fact.Counts&^id.mask, id.mixed || id.operands != fact.Operands
	id.mask |= fact.Counts
	id.oldest, id.newest = min(id.oldest, fact.Time), max(id.newest, fact.Time)
	if !tally.Near(id.oldest, id.newest, u.idMemory) {
		return nil, 0
	}
	return id, fresh
}

// claimMembers accounts for a copy's members in the distinct features of mask, and returns those that had them.
func (u *union) claimMembers(fact *feature.Fact, mask uint8, adding bool) (had uint8) {
	for ; mask != 0; mask &= mask - 1 {
		if f := tally.First(u.family, mask); f.Kind == feature.Distinct {
			member, bit := u.members.get(fact.Member(f)), uint8(1)<<f.Bit
			if adding {
				member.added |= bit &^ member.mask
			}
			had |= member.mask & bit
			member.mask |= bit
		}
	}
	return had
}

// shareOf is for a union that was made without a scored event. It returns the features on which its totals count that
// event or its member already. If the union would have come out differently with the event first, sure is false.
func (u *union) shareOf(scored *feature.Fact, included, present uint8) (added uint8, sure bool) {
	wanted := scored.Counts &^ included
	if id := u.ids.find(scored.ID); id != nil {
		if id.mixed || id.operands != scored.Operands || id.oldest != scored.Time || id.newest != scored.Time ||
			id.added&^wanted != 0 {
			return 0, false
		}
		added = id.added
	}
	for m := wanted; m != 0; m &= m - 1 {
		if f := tally.First(u.family, m); f.Kind == feature.Distinct {
			added &^= 1 << f.Bit
			if member := u.members.find(scored.Member(f)); member != nil {
				added |= member.added & (1 << f.Bit)
			}
		}
	}
	return added, added&present == 0
}
