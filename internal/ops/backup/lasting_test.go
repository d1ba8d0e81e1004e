package backup

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// This file plays the part of shards with lifetime features: they backfill, move keys, carry, prune and expire.
// A value is recounted from the rows that were logged for its group, and a backup reads only the homes.

// The fields of lastingFields, by number.
const (
	cardField uint8 = iota
	tillField
	amountField
	revisionField

	lastingFields = ", till: key, amount: integer, revision: revision"
)

// A fact is what one copy of an event gives a feature. The highest score of a key is its value.
type fact struct {
	key, id     event.Hash
	time, score int64
}

func keyFieldOf(f *feature.Feature) uint8 { return f.Group.By[0] }

func scoreOf(f *feature.Feature, time, amount int64) int64 {
	if f.Kind == feature.FirstSeen {
		return -time
	}
	return amount
}

func decoded(entry historytest.Entry) *event.Event {
	e := new(event.Event)
	_ = e.Decode(entry.Event) // the node has
	return e
}

func (s *site) hasErased(key event.Hash, time int64) bool {
	for i := range s.Map.Tombstones.Len() {
		if t := s.Map.Tombstones.Get(i); t.Mark == s.Hasher.Marker().Mark(key) && time <= t.At {
			return true
		}
	}
	return false
}

func (s *site) factOf(f *feature.Feature, e *event.Event) (_ fact, counts bool) {
	if f.Lacks(e) != 0 || f.Group.Fact(e).Counts>>f.Bit&1 == 0 || s.hasErased(e.Identifier(keyFieldOf(f)), e.Time) {
		return fact{}, false
	}
	var amount int64
	if e.Present().Has(amountField) {
		amount = e.Integer(amountField)
	}
	return fact{e.Identifier(keyFieldOf(f)), e.Copy.ID(), e.Time, scoreOf(f, e.Time, amount)}, true
}

// countedFact is factOf for a row of the log.
func (s *site) countedFact(f *feature.Feature, entry historytest.Entry) (_ fact, counts bool) {
	if e := decoded(entry); entry.Groups>>f.Slot&1 != 0 && e.Version >= f.Group.Since {
		return s.factOf(f, e)
	}
	return fact{}, false
}

// winners returns the earliest copy of each event that a feature counts.
func (s *site) winners(f *feature.Feature) map[event.Hash]fact {
	winners := map[event.Hash]fact{}
	for _, entry := range s.Entries() {
		if c, counts := s.countedFact(f, entry); counts && (winners[c.id] == fact{} || c.time < winners[c.id].time) {
			winners[c.id] = c
		}
	}
	return winners
}

// values returns the best event of each key, among those from before some time.
func (s *site) values(f *feature.Feature, before int64) map[event.Hash]fact {
	values := map[event.Hash]fact{}
	for _, c := range s.winners(f) {
		if best, found := values[c.key]; c.time < before && (!found || c.score > best.score) {
			values[c.key] = c
		}
	}
	return values
}

func lifetimesOf(defs *feature.Set) []*feature.Feature {
	return slices.DeleteFunc(slices.Clone(defs.Features), func(f *feature.Feature) bool { return !f.IsLifetime })
}

// logGuest logs a slim row under the present definitions.
func (s *site) logGuest(e *event.Event, groups event.GroupMask) {
	e.Version = s.Map.Features.Version
	s.Append(historytest.Entry{Event: e.AppendSlim(nil, s.Map.Features.Needs(groups)), Guest: true, Groups: groups})
}

// backfill gives each new group a row for the homes from before it.
func (s *site) backfill(filled map[string]bool) {
	var keptFrom int64
	if log := s.Entries(); s.Expired() && len(log) > 0 {
		keptFrom = min(log[0].Logged, s.KeptFrom-s.Map.Features.IDMemory)
	}
	for _, f := range lifetimesOf(s.Map.Features) {
		name := fmt.Sprint(f.Slot, f.Group.Since, f.RuleName())
		if filled[name] || f.AwaitsBackfill() {
			continue
		}
		filled[name] = true
		for _, entry := range s.Entries() {
			e := decoded(entry)
			if _, counts := s.factOf(f, e); counts && f.Group.Backfills(e) && !entry.Guest && e.Version < f.Group.Since &&
				!s.Map.Features.MayBeOrphan(e, keptFrom) {
				s.logGuest(e, 1<<f.Slot)
			}
		}
	}
}

// moveKeys hands every key to another shard, whose rows are no homes.
func (r *regions) moveKeys(s *site) {
	s.EditMap(func(m *cluster.Map) {
		m.Features = m.Features.Resharded(m.Ranges(), m.Ranges().Spread([]cluster.ShardID{0, 1}))
	})
	given := s.Entries()
	s.EditEntries(func(e *historytest.Entry) { e.Groups = 0 })
	for _, entry := range given {
		var groups event.GroupMask
		for _, f := range lifetimesOf(s.Map.Features) {
			if _, counts := s.countedFact(f, entry); counts {
				groups |= 1 << f.Slot
			}
		}
		if groups != 0 {
			s.logGuest(decoded(entry), groups)
		}
	}
	r.endBackfill(s)
}

// neededRows judges as package carry does. It keeps a copy that would be its key's value, but a loser only if that has been carried,
// or came before its winner. It also keeps the winner over a loser that is kept, or that is logged later.
func (s *site) neededRows(f *feature.Feature, log []historytest.Entry, settledBefore int64) (needed []int) {
	first, last, lastCarried := map[fact]int{}, map[fact]int{}, map[fact]int{}
	for i, entry := range log {
		if c, counts := s.countedFact(f, entry); counts {
			if _, seen := first[c]; !seen {
				first[c] = i
			}
			if last[c] = i; decoded(entry).IsCarried() {
				lastCarried[c] = i
			}
		}
	}
	settled, winners := s.values(f, settledBefore), s.winners(f)
	for c, i := range last {
		best, found := settled[c.key]
		winner, mayBeValue := winners[c.id], !found || c.score >= best.score
		switch carried, wasCarried := lastCarried[c]; {
		case mayBeValue && (c == winner || first[c] < first[winner]):
			needed = append(needed, i, last[winner])
		case mayBeValue && wasCarried: // a later row that wasn't carried can't stand for that one
			needed = append(needed, carried, last[winner])
		case i > last[winner]:
			needed = append(needed, last[winner])
		}
	}
	return needed
}

// carry logs the needed rows again that have left the longest window.
func (s *site) carry() {
	defs, log := s.Map.Features, s.Entries()
	until := s.Now() - 5*feature.Minute - defs.Reach()
	if !defs.HasLifetime() || defs.Backfilling || until <= s.CarriedUntil {
		return
	}
	needs, kept, loses := make([]event.GroupMask, len(log)), make([]event.GroupMask, len(log)), make([]bool, len(log))
	for _, f := range lifetimesOf(defs) {
		bounds, winners := s.bounds(f), s.winners(f)
		for _, i := range s.neededRows(f, log, until) {
			if s.CarriedUntil <= log[i].Logged && log[i].Logged < until {
				c, _ := s.countedFact(f, log[i])
				loses[i] = loses[i] || c != winners[c.id]
				if b, found := bounds[c.id]; found && f.Carried != nil && b.score > winners[c.id].score && !decoded(log[i]).Bounds() {
					if s.Map.Active <= version.Third {
						return
					}
					kept[i] |= 1 << f.Slot
				} else {
					needs[i] |= 1 << f.Slot
				}
			}
		}
	}
	for n, groups := range slices.Concat(needs, kept) {
		if e := decoded(log[n%len(log)]); groups != 0 {
			e.Version = defs.Version
			asGuest := s.Map.Coverage.Standby != nil && s.Map.Active <= version.Third
			prefix := s.prefixFor(e, n >= len(log), loses[n%len(log)])
			encoded := defs.AppendCarried(nil, e, groups, prefix)
			if s.Map.Active <= version.Third {
				encoded = e.AppendCarried(nil, defs.Needs(groups), prefix, e.Tags())
			}
			s.Append(historytest.Entry{Event: encoded, Guest: asGuest, Groups: groups})
		}
	}
	s.CarriedUntil = until
}

func (s *site) prefixFor(e *event.Event, corrects, loses bool) string {
	if corrects {
		return event.KeptPrefix
	} else if e.CarriedAs() == event.BoundPrefix || !e.Bounds() && !loses && s.Map.Active > version.Third {
		return event.BoundPrefix
	}
	return event.CarriedPrefix
}

// expire lets entries go by their log times, and prunes those of a lean log.
func (s *site) expire() {
	defs, horizon := s.Map.Features, s.Now()-5*feature.Minute
	end := horizon - defs.Retention()
	if defs.HasLifetime() {
		end = min(end, s.CarriedUntil)
	}
	if s.ExpireLoggedBefore(end); s.KeptFrom != 0 {
		s.KeptFrom = max(s.KeptFrom, s.Now()-defs.Reach())
	}
	retention := feature.RetentionOf(defs)
	s.EditEntries(func(entry *historytest.Entry) {
		e := decoded(*entry)
		if !retention.Prune(e, horizon-max(e.Time, entry.Logged)) {
			entry.Guest, entry.Groups = true, 0
		}
		entry.Event = slices.Clone(e.Bytes())
	})
}

// A sentCopy is one that some cluster has acknowledged.
type sentCopy struct {
	id, eventType    string
	card, till       int
	time, amount     int64
	revision         int64
	ackedAt          int64
	isLive           bool     // its rows say so
	isImported       bool     // likewise
	lostTo           []string // the features that do without it
	erasedAt, lostAt int64    // its card; or when its loss was accepted
}

// lasting is a pair of regions with lifetime features, and an oracle that remembers every copy.
type lasting struct {
	*pair
	header string // of every feature file
	copies []*sentCopy
	filled map[*site]map[string]bool
	seen   map[*site]map[fact]bool // the copies that each log has had, by id and time

	rules   int     // how many lifetime features it may have
	stopped [4]bool // of allCommands

	blank    *site // which tries the backups
	blankMap *cluster.Map
}

func newLasting(p *pair, header string, features ...string) *lasting {
	l := &lasting{pair: p, header: header, blank: newRegions(p.t, 2).sites[1], filled: map[*site]map[string]bool{}, seen: map[*site]map[fact]bool{}}
	l.blank.Map.ID, l.blankMap = "blank", l.blank.Map
	p.active.Map.Features, p.afterStep = l.definitions(features...).WithFounding(p.now()), l.check
	return l
}

func (l *lasting) definitions(features ...string) *feature.Set {
	l.note("%s", features)
	return parsed(l.header, lastingFields, features...)
}

func (l *lasting) identifier(field uint8, c *sentCopy) event.Hash {
	return l.blank.Hasher.Identifier(fmt.Append(nil, field, []int{c.card, c.till}[field]))
}

func (l *lasting) encode(c *sentCopy, defs *feature.Set) []byte {
	var b event.Builder
	b.SetIdentifier(cardField, l.identifier(cardField, c))
	b.SetIdentifier(tillField, l.identifier(tillField, c))
	b.SetInteger(amountField, c.amount)
	b.SetInteger(revisionField, c.revision)
	head := event.Head{ID: c.id, Time: c.time, Version: defs.Version}
	head.Type, _ = defs.TypeNumber(c.eventType)
	return b.Append(nil, l.blank.Hasher, head)
}

// pay has the active region take a new event.
func (l *lasting) pay(eventType string, card int, amount int64, age time.Duration) *sentCopy {
	c := &sentCopy{id: fmt.Sprint("e", len(l.copies)), eventType: eventType, card: card, till: len(l.copies) % 61, amount: amount, revision: 2}
	c.time = l.now() - age.Milliseconds()
	l.acknowledge(c)
	return c
}

func (l *lasting) acknowledge(c *sentCopy) {
	l.wait(time.Millisecond) // so that it follows the last round, however fast the machine
	l.store(c)
	c.ackedAt, l.copies = l.now(), append(l.copies, c)
}

func (l *lasting) store(c *sentCopy) {
	encoded := l.encode(c, l.active.Map.Features)
	if c.isLive && c.ackedAt == 0 {
		encoded = event.Stamp{Arrived: l.now(), Live: true}.Append(encoded, c.time)
	} else if c.isImported {
		encoded = event.Stamp{Arrived: l.now(), Imported: true}.Append(encoded, c.time)
	}
	l.active.Append(historytest.Entry{Event: encoded, Groups: math.MaxUint64})
}

const importedAmount = 900_000

// importHistory loads every copy again, and a new event of each type, with the word that nothing is lacking since then.
func (l *lasting) importHistory(age time.Duration) {
	defs := l.active.Map.Features
	for _, c := range l.copies {
		if c.lostAt == 0 && slices.Contains(defs.Types, c.eventType) {
			l.store(c)
		}
	}
	for _, eventType := range defs.Types {
		l.pay(eventType, 0, importedAmount+int64(len(l.copies)), age)
	}
	from := defs.Lifetimes(func(*feature.Feature) int64 { return l.now() - age.Milliseconds() - feature.Minute })
	must.Get(l.active.Client.TakeNote(l.t.Context(), control.Note{Imported: true, LifetimesFrom: from}, defs.Version))
}

func (l *lasting) erase(card int) {
	tombstone := event.Tombstone{Mark: l.blank.Hasher.Marker().Mark(l.identifier(cardField, &sentCopy{card: card})), At: l.now()}
	l.active.EditMap(func(m *cluster.Map) { m.SetTombstones(m.Tombstones.With(tombstone.Append(nil))) })
	for _, c := range l.copies {
		if c.card == card {
			c.erasedAt = cmp.Or(c.erasedAt, l.now())
		}
	}
}

// acceptLoss excuses the copies that the active region never had, or has let go without counting them.
// It also excuses those within a feature's gap that came back without a field which the feature reads, or of which only a loser did.
func (l *lasting) acceptLoss() {
	l.runShards(l.active)
	for _, c := range l.copies {
		if !l.seen[l.active][fact{id: l.idOf(c), time: c.time}] {
			c.lostAt = l.now()
		}
	}
	for _, f := range lifetimesOf(l.active.Map.Features) {
		for _, c := range l.lackedBy(l.active, f, math.MaxInt64) {
			c.lostAt = l.now()
		}
		passedOver := l.passedOver(l.active, f, math.MaxInt64)
		for _, c := range l.copies {
			if c.time < f.WholeFrom && (l.hasOnlyWithoutFields(f, c) || slices.Contains(passedOver, c)) {
				c.lostTo = append(c.lostTo, f.RuleName())
			}
		}
	}
	l.acceptAndForgetLoss()
}

// hasOnlyWithoutFields reports that the active region has rows of a copy, and that each lacks a field which a feature reads.
func (l *lasting) hasOnlyWithoutFields(f *feature.Feature, c *sentCopy) (has bool) {
	id := l.idOf(c)
	for _, entry := range l.active.Entries() {
		if e := decoded(entry); e.Time == c.time && e.Copy.ID() == id && f.Takes(e.Type) {
			if has = true; f.Lacks(e) == 0 {
				return false
			}
		}
	}
	return has
}

func (l *lasting) idOf(c *sentCopy) event.Hash {
	return decoded(historytest.Entry{Event: l.encode(c, l.blankMap.Features)}).Copy.ID()
}

// runShards catches up with what commands have done to a cluster.
func (l *lasting) runShards(s *site) {
	if l.filled[s] == nil {
		l.filled[s], l.seen[s] = map[string]bool{}, map[fact]bool{}
	}
	s.backfill(l.filled[s])
	for _, entry := range s.Entries() {
		l.seen[s][fact{id: decoded(entry).Copy.ID(), time: decoded(entry).Time}] = true
	}
}

// snapshot is a site's Snapshot, with what the oracle knows of it.
func (l *lasting) snapshot(s *site) (goBack func()) {
	l.runShards(s)
	restore, filled, seen := s.Snapshot(), maps.Clone(l.filled[s]), maps.Clone(l.seen[s])
	return func() { restore(); l.filled[s], l.seen[s] = filled, seen }
}

// events returns the copies of each event that a feature takes, the winner first.
func (l *lasting) events(f *feature.Feature) map[string][]*sentCopy {
	events := map[string][]*sentCopy{}
	for _, c := range slices.SortedStableFunc(slices.Values(l.copies), func(a, b *sentCopy) int { return cmp.Compare(a.time, b.time) }) {
		if slices.Contains(f.Events, c.eventType) && l.passes(f, c) {
			events[c.id] = append(events[c.id], c)
		}
	}
	return events
}

func (l *lasting) passes(f *feature.Feature, c *sentCopy) bool {
	return len(f.Where) == 0 || f.FilterStopping(decoded(historytest.Entry{Event: l.encode(c, l.active.Map.Features)})) == nil
}

// owes reports that a cluster with every event up to some moment must count an event by its winner.
func owes(f *feature.Feature, copies []*sentCopy, hasUntil int64) bool {
	return copies[0].time >= f.Since() && !slices.ContainsFunc(copies, func(c *sentCopy) bool {
		return c.ackedAt > hasUntil || c.lostAt != 0 || slices.Contains(c.lostTo, f.RuleName())
	})
}

// lackedBy returns the winners that would beat a cluster's values.
func (l *lasting) lackedBy(s *site, f *feature.Feature, hasUntil int64) (lacked []*sentCopy) {
	values := s.values(f, math.MaxInt64)
	for _, copies := range l.events(f) {
		winner := copies[0]
		key := l.identifier(keyFieldOf(f), winner)
		if value, found := values[key]; owes(f, copies, hasUntil) && !s.hasErased(key, winner.time) && (!found || value.score < scoreOf(f, winner.time, winner.amount)) {
			lacked = append(lacked, winner)
		}
	}
	return lacked
}

// bounds returns what a feature's hidden twin counts of each event: its highest firm bound, or else its earliest copy with event.CarriedPrefix.
func (s *site) bounds(f *feature.Feature) map[event.Hash]fact {
	bounds, firm := map[event.Hash]fact{}, map[event.Hash]fact{}
	for _, entry := range s.Entries() {
		switch c, counts := s.countedFact(f, entry); {
		case !counts:
		case decoded(entry).CarriedAs() == event.CarriedPrefix && (bounds[c.id] == fact{} || c.time < bounds[c.id].time):
			bounds[c.id] = c
		case decoded(entry).CarriedAs() == event.BoundPrefix && (firm[c.id] == fact{} || c.score > firm[c.id].score):
			firm[c.id] = c
		}
	}
	maps.Copy(bounds, firm)
	return bounds
}

// isCorrecting reports that a real shard would flag a key, since its twin is at least a score that it has forgotten.
func (l *lasting) isCorrecting(s *site, f *feature.Feature, key event.Hash, forgotten int64) bool {
	for _, c := range s.bounds(f) {
		if c.key == key && c.score >= forgotten {
			return f.Carried != nil
		}
	}
	return f.Carried != nil && slices.ContainsFunc(s.Entries(), func(entry historytest.Entry) bool { // a restore has tagged it for the twin alone
		c, bounds := s.countedFact(f.Carried, entry)
		_, counts := s.countedFact(f, entry)
		return bounds && !counts && c.key == key && c.score >= forgotten
	})
}

func (l *lasting) check() {
	for _, s := range l.sites {
		if s == l.active || s.Map.Coverage.Standby != nil {
			l.checkValues(s)
		}
	}
}

// checkValues requires that no value which a cluster vouches for lacks an event from its Since on, or is that of a loser.
func (l *lasting) checkValues(s *site) {
	l.runShards(s)
	for _, f := range lifetimesOf(s.Map.Features) {
		if !f.Whole(l.now()) {
			continue
		}
		hasUntil := s.Map.Coverage.HasUntil(f.Since())
		for _, c := range l.lackedBy(s, f, hasUntil) {
			if !l.isCorrecting(s, f, l.identifier(keyFieldOf(f), c), c.amount) {
				l.fail(fmt.Sprintf("at %d, %s of %s has every event since %d, but lacks %+v", l.now(), f.Name, s.Map.ID, f.Since(), *c))
			}
		}
		for _, winner := range l.passedOver(s, f, hasUntil) {
			l.fail(fmt.Sprintf("at %d, %s of %s counts a copy that has lost to %+v", l.now(), f.Name, s.Map.ID, *winner))
		}
	}
}

// passedOver returns the winners over the copies that give a cluster's values.
func (l *lasting) passedOver(s *site, f *feature.Feature, hasUntil int64) (winners []*sentCopy) {
	values := s.values(f, math.MaxInt64)
	for _, copies := range l.events(f) {
		winner := copies[0]
		value := values[l.identifier(keyFieldOf(f), winner)]
		if value.id == l.idOf(winner) && value.time != winner.time && owes(f, copies, hasUntil) {
			winners = append(winners, winner)
		}
	}
	return winners
}

// try restores a region's backup into a blank standby, which it checks and returns.
func (l *lasting) try(from *site) *site {
	s := l.blank
	s.ExpireLoggedBefore(math.MaxInt64)
	s.Map, s.Ahead, s.KeptFrom, s.Expired = l.blankMap, from.Ahead, 0, func() bool { return false }
	delete(l.filled, s)
	l.restore(s, from)
	l.checkValues(s)
	return s
}

// passDays lets time pass in steps of some days. After each the shards do their upkeep, and then some commands run.
func (l *lasting) passDays(days, step int, commands ...func()) {
	for ; days > 0; days -= step {
		l.wait(time.Duration(min(days, step)) * day)
		for _, s := range l.sites {
			l.runShards(s)
			s.carry()
			s.expire()
		}
		for _, command := range commands {
			command()
			l.check()
		}
	}
}

func (l *lasting) backUpActive()   { l.active.backUp() }
func (l *lasting) restoreStandby() { l.restore(l.standby(), l.active) }
func (l *lasting) backUpStandby()  { l.standby().backUp() }
func (l *lasting) restoreActive()  { l.restore(l.active, l.standby()) }

func (l *lasting) allCommands() []func() {
	return []func(){l.backUpActive, l.restoreStandby, l.backUpStandby, l.restoreActive}
}

// expectSince requires that a copy vouches for all that the active region does.
func (l *lasting) expectSince(s *site) {
	for _, f := range lifetimesOf(l.active.Map.Features) {
		if theirs := s.Map.Features.Feature(f.Name); f.Whole(l.now()) && (!theirs.Whole(l.now()) || theirs.Since() > f.Since()) {
			l.fail(fmt.Sprintf("%s has every event since %d, but in %s it is %+v", f.Name, f.Since(), s.Map.ID, theirs))
		}
	}
}

func startLasting(t *testing.T, header string, features ...string) *lasting {
	t.Parallel()
	return newLasting(newPair(t, rand.NewPCG(0, 0)), header, features...)
}

// upgradedNodes all run this release.
type upgradedNodes struct{ control.Survey }

func (upgradedNodes) Speaks() map[cluster.NodeID]version.Cluster {
	return map[cluster.NodeID]version.Cluster{1: version.Fourth, 2: version.Fourth, 3: version.Fourth}
}

func (r *regions) finishUpgradeOf(s *site) {
	var upgrade control.Upgrade
	upgrade.See(s.Map, upgradedNodes{})
	s.Map = cmp.Or(must.Get(upgrade.Apply(s.Map, r.now())), s.Map)
}
