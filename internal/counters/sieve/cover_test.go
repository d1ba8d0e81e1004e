package sieve

import (
	"fmt"
	"slices"
	"testing"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

const (
	now   = 1000 * feature.Day
	today = now - 3*feature.Hour
	// The log has two entries.
	oldEntry, freshEntry = 1, 2
)

type twoEntries struct{ runs.Log }

func (twoEntries) LoggedAt(index uint64) int64 {
	return [...]int64{oldEntry: today, freshEntry: now}[index]
}

// A sample is a row. Its zero value is a guest of a payment that arrived today, and that counts on its card and its device.
type sample struct {
	flags            event.RowFlags
	slim             bool
	only             string // the feature whose group it names
	amount, later    int64
	call             uint64
	stamp            event.Stamp
	isAbandoned, old bool
}

var hasher = event.NewHasher([]byte("sieve"))

func (s sample) encode(defs *feature.Set) []byte {
	var b event.Builder
	b.SetIdentifier(0, hasher.Identifier([]byte("card")))
	b.SetIdentifier(1, hasher.Identifier([]byte("device")))
	b.SetInteger(2, s.amount)
	head := event.Head{ID: "a", Time: today + s.later, Version: defs.Version}
	if s.isAbandoned {
		head.Version++
	}
	if s.old {
		head.Version = 0
	}
	if s.stamp == (event.Stamp{}) {
		s.stamp = event.Stamp{Arrived: today, Live: s.flags == 0}
	}
	encoded := s.stamp.Append(b.Append(nil, hasher, head), head.Time)
	if s.call != 0 {
		event.NewCall(s.call << 33).Mark(encoded)
	}
	var groups event.GroupMask
	for _, f := range defs.Features {
		if s.only == "" || s.only == f.Name {
			groups |= 1 << f.Group.Slot
		}
	}
	var e event.Event
	if _ = e.Decode(encoded); s.slim {
		return event.AppendSlimRow(nil, groups, &e, defs.Needs(groups))
	}
	return event.AppendRow(nil, s.flags, groups, encoded)
}

func TestARowIsLeftOutOnlyWhereALoggedCopyServesAsWell(t *testing.T) {
	const (
		nothing, all, device, stampOnly = "nothing", "all", "a slim row for the device", "its stamp"
		lifetime                        = ", {name: first, events: auth, by: card, window: lifetime, first_seen: true}"
	)
	home, slim, restored := sample{flags: event.Home}, sample{slim: true}, event.Origin{Backup: 1, Round: 1}
	homeWith := func(stamp event.Stamp) sample { return sample{flags: event.Home, stamp: stamp} }
	for name, c := range map[string]struct {
		had      []sample
		offered  sample
		left     string
		from     Source
		fresh    bool
		features string
		moving   bool
		trust    func(*Trust)
	}{
		"a restored copy":                          {had: []sample{home}, offered: homeWith(event.Stamp{Arrived: today, Origin: restored}), left: nothing},
		"an imported copy":                         {had: []sample{home}, offered: homeWith(event.Stamp{Imported: true}), left: nothing},
		"a slim copy of a guest":                   {had: []sample{{}}, offered: slim, left: nothing},
		"two rows together":                        {had: []sample{{flags: event.Home, only: "spend"}, {slim: true, only: "count"}}, offered: home, left: nothing},
		"one more group":                           {had: []sample{{flags: event.Home, only: "spend"}}, offered: home, left: device},
		"a guest is no home":                       {had: []sample{{}}, offered: home, left: all},
		"a guest may be pruned":                    {had: []sample{{}}, offered: sample{stamp: event.Stamp{Arrived: today}}, left: all},
		"another time":                             {had: []sample{{later: 1}}, offered: slim, left: all},
		"another amount":                           {had: []sample{{flags: event.Home, amount: 1}}, offered: home, left: all},
		"an amount that no group of the row reads": {had: []sample{{amount: 1}}, offered: sample{slim: true, only: "count"}, left: nothing},
		"an amount that one reads":                 {had: []sample{{amount: 1}}, offered: sample{slim: true, only: "spend"}, left: all},
		"a row from before its groups":             {had: []sample{{old: true}}, offered: slim, left: all},
		"a row of abandoned definitions":           {had: []sample{{isAbandoned: true}}, offered: slim, left: all},

		"a retry's arrival":                {had: []sample{home}, offered: homeWith(event.Stamp{Arrived: today + 1}), left: all},
		"an import from before this one":   {had: []sample{homeWith(event.Stamp{Imported: true})}, offered: homeWith(event.Stamp{Arrived: today - 1, Imported: true}), left: all},
		"this import, restored":            {had: []sample{homeWith(event.Stamp{Imported: true})}, offered: homeWith(event.Stamp{Arrived: today, Imported: true}), left: nothing},
		"a call that has ended":            {had: []sample{{call: 1}}, offered: slim, from: Replayed, left: nothing},
		"a call that may be sent again":    {had: []sample{{call: 1, slim: true}}, fresh: true, offered: slim, from: Replayed, left: all},
		"that call, and a kept log's copy": {had: []sample{{call: 1, slim: true}}, fresh: true, offered: slim, from: Delivered, left: nothing},
		"the same in a move":               {had: []sample{{call: 1, slim: true}}, fresh: true, offered: slim, from: Delivered, moving: true, left: all},
		"an old call's own arrival in a move": {
			had: []sample{{flags: event.Home, call: 1}}, offered: sample{flags: event.Home, call: 1},
			from: Delivered, moving: true, trust: func(t *Trust) { t.From = now }, left: nothing,
		},
		"a call's other arrival in a move": {
			had: []sample{{flags: event.Home, call: 1}}, offered: sample{flags: event.Home, call: 1, stamp: event.Stamp{Arrived: today - 1}},
			from: Delivered, moving: true, left: stampOnly,
		},

		"a copy that a peer may have let go":  {had: []sample{home}, offered: home, trust: func(t *Trust) { t.From = today + 1 }, left: all},
		"a copy from before its key arrived":  {had: []sample{slim}, offered: slim, trust: func(t *Trust) { t.KeysArrived = 3 }, left: nothing},
		"the same beside the last release":    {had: []sample{slim}, offered: slim, trust: func(t *Trust) { t.KeysArrived, t.Upgraded = 3, false }, left: all},
		"a lifetime's old row":                {features: lifetime, had: []sample{slim}, offered: slim, left: all},
		"a lifetime's fresh row":              {features: lifetime, had: []sample{slim}, fresh: true, offered: slim, left: nothing},
		"the old home of another's lifetime":  {features: lifetime, had: []sample{home}, offered: sample{flags: event.Home, only: "count"}, left: all},
		"a home that a lifetime lacks":        {features: lifetime, had: []sample{{flags: event.Home, only: "count"}}, fresh: true, offered: home, left: all},
		"a lifetime from before it came back": {features: lifetime, had: []sample{slim}, fresh: true, offered: sample{slim: true, only: "first"}, trust: func(t *Trust) { t.KeysArrived = 3 }, left: all},
	} {
		t.Run(name, func(t *testing.T) {
			defs := must.Get(featurefile.Parse("test", fmt.Appendf(nil, `fields: {card: key, device: key, amount: integer}
features: [{name: spend, events: auth, by: card, window: 30d, sum: amount}, {name: count, events: auth, by: device, window: 1h}%s]`, c.features)))
			if c.moving {
				defs.Routing.Step = routing.Switched
			}
			trust, index, from := Trust{Now: now, MarkedFor: 2 * feature.Minute, Upgraded: true}, uint64(oldEntry), c.from
			if c.trust != nil {
				c.trust(&trust)
			}
			if c.fresh {
				index = freshEntry
			}
			if from == Exempt {
				from = Loaded
			}
			offered := c.offered.encode(defs)
			v := New([]List{{offered, from}}, record.NewRules(defs, nil, hasher.Marker()), twoEntries{}, trust)
			id, _, _ := event.PeekID(offered)
			for _, s := range c.had {
				v.copies[id] = append(v.copies[id], ids.Copy{Row: s.encode(defs), Index: index})
			}
			var row event.Row
			_, _ = row.Decode(offered)
			want := map[string][]byte{all: offered, device: sample{slim: true, only: "count"}.encode(defs), stampOnly: event.AppendRow(nil, 0, 0, row.Event.Bytes())}
			if lacking, _ := v.Lacking(nil); string(lacking[0].Rows) != string(want[c.left]) {
				t.Errorf("want %s, and got %x of %x", c.left, lacking[0].Rows, offered)
			}
		})
	}
}

func TestARowIsLoggedOnceThoughItsFirstCopyIsYetToBeApplied(t *testing.T) {
	defs := featurefile.Reference()
	row, malformed, rules := sample{flags: event.Home}.encode(defs), []byte{1, 2}, record.NewRules(defs, nil, hasher.Marker())
	sift := func(unapplied ...Step) ([]List, Step) {
		return New([]List{{row, Exempt}, {malformed, Loaded}, {row, Loaded}, {row, Loaded}}, rules, twoEntries{}, Trust{Now: now}).Lacking(unapplied)
	}
	sizes := func(lists []List) string {
		return fmt.Sprint(len(lists[0].Rows), len(lists[1].Rows), len(lists[2].Rows), len(lists[3].Rows))
	}
	first, step := sift()
	second, _ := sift(step)
	if sizes(first) != fmt.Sprint(len(row), 2, len(row), 0) || sizes(second) != fmt.Sprint(len(row), 2, 0, 0) {
		t.Errorf("of rows of %d bytes, one step has %s, and the next %s", len(row), sizes(first), sizes(second))
	}
}

// Several of a giver's rows can come to the same slim row.
func TestKnownBugEqualRowsOfOneOfferAreAllLogged(t *testing.T) {
	defs := featurefile.Reference()
	row, rules := sample{slim: true}.encode(defs), record.NewRules(defs, nil, hasher.Marker())
	offerTwice := func(from Source, trust Trust) error {
		lacking, _ := New([]List{{slices.Concat(row, row), from}}, rules, twoEntries{}, trust).Lacking(nil)
		if logged := len(lacking[0].Rows) / len(row); logged != 1 {
			return fmt.Errorf("the row is logged %d times", logged)
		}
		return nil
	}
	must.Succeed(t, offerTwice(Replayed, Trust{Now: now}))
	knownbug.Shows(t, "a shard that skims logs equal rows", offerTwice(Exempt, Trust{Now: now}), "2 times")
	knownbug.Shows(t, "equal rows from before the retention are logged", offerTwice(Replayed, Trust{Now: now, From: today + 1}), "2 times")
}
