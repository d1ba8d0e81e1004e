package backtest

import (
	"cmp"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

type sent struct {
	id, kind, card, device, outcome string
	time, arrived, amount, revision int64
}

// madeUp returns rows in no order, of which a third are copies: the same, changed, or at another time.
func madeUp(random *rand.Rand, count int) (rows []sent) {
	pick := func(of ...string) string { return of[random.IntN(len(of))] }
	upTo := func(spans ...int64) int64 { return random.Int64N(spans[random.IntN(len(spans))]) }
	now, pace := int64(1_792_870_000_000), 1+upTo(feature.Second, feature.Minute, 3*feature.Hour) // London's clocks go back that night
	for i := range count {
		now += upTo(1, pace)
		e := sent{
			fmt.Sprint("e", i), pick("auth", "auth", "auth", "login", "quote"), pick("a", "a", "b", fmt.Sprint("c", random.IntN(9)), ""), pick("x", "x", "y", ""),
			pick("approved", "declined", ""), now + upTo(1, 1, feature.Minute) - upTo(1, 1, 1, feature.Minute, feature.Hour, 3*feature.Day), now, upTo(400) - 50, 0,
		}
		if i > 0 && random.IntN(3) == 0 {
			earlier := rows[i-1-int(upTo(int64(min(i, 10)), int64(i)))]
			e.id, e.kind, e.device, e.card = earlier.id, earlier.kind, earlier.device, pick(earlier.card, earlier.card, e.card)
			e.time = []int64{e.time, earlier.time, earlier.time - upTo(feature.Hour)}[random.IntN(3)]
			e.amount = earlier.amount - upTo(1, 300)
		}
		rows = append(rows, e)
	}
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows
}

func (e sent) key(f *feature.Feature) (key [2]string, has bool) {
	for i, name := range f.By {
		key[i] = e.card
		if name == "device" {
			key[i] = e.device
		}
	}
	return key, !slices.Contains(key[:len(f.By)], "")
}

func (e sent) countsIn(f *feature.Feature) bool {
	return slices.Contains(f.Events, e.kind) && (!strings.HasPrefix(f.Name, "decline") || e.outcome == "declined") && (f.Name != "least" || e.amount >= 100) &&
		(f.Of != "card" || e.card != "") && (f.Clears == nil || e.outcome == "approved")
}

func (e sent) withdrawsFrom(f *feature.Feature) bool {
	return f.Latest && e.revision > 0 && slices.Contains(f.Events, e.kind) && f.Where != nil && e.outcome == "approved"
}

// rank is least for the revision that wins.
func (e sent) rank(f *feature.Feature) int64 {
	if f.Latest {
		return -e.revision
	}
	return e.revision
}

// counted returns the copies that count in the reply to the last row.
func counted(f *feature.Feature, rows []sent) (copies []sent) {
	own, byID, hasher := rows[len(rows)-1], map[string][]sent{}, event.NewHasher(nil)
	ownKey, _ := own.key(f)
	for _, e := range rows {
		if key, _ := e.key(f); key == ownKey && (e.countsIn(f) || e.withdrawsFrom(f)) {
			byID[e.id] = append(byID[e.id], e)
		}
	}
	for id, rest := range byID {
		slices.SortFunc(rest, func(a, b sent) int {
			order := cmp.Compare(a.time, b.time)
			if order == 0 && a.withdrawsFrom(f) != b.withdrawsFrom(f) {
				return map[bool]int{true: 1, false: -1}[a.withdrawsFrom(f)]
			}
			if f.Of == "card" {
				return cmp.Or(order, hasher.Identifier([]byte(a.card)).Compare(hasher.Identifier([]byte(b.card))))
			}
			return cmp.Or(order, cmp.Compare(a.amount, b.amount))
		})
		for n := 1; len(rest) > 0; rest, n = rest[n:], 1 {
			for n < len(rest) && rest[n].time-rest[n-1].time <= f.IDMemory {
				n++
			}
			isOwn := id == own.id && rest[0].time-f.IDMemory <= own.time && own.time <= rest[n-1].time+f.IDMemory
			winner := slices.MinFunc(rest[:n], func(a, b sent) int {
				return cmp.Or(cmp.Compare(a.rank(f), b.rank(f)), cmp.Compare(a.time, b.time))
			})
			switch winner.time = rest[0].time; {
			case isOwn && f.ExcludeCurrent, winner.withdrawsFrom(f):
			case rest[0].time >= f.WindowStart(own.arrived), isOwn && (own.countsIn(f) || f.Clears != nil):
				copies = append(copies, winner)
			}
		}
	}
	if f.ResetOn != nil {
		for _, reset := range counted(f.Resets, rows) {
			copies = slices.DeleteFunc(copies, func(e sent) bool { return e.time <= reset.time })
		}
	}
	return copies
}

// recount returns a feature's cell for the last row, or that of a window which is chosen from it.
func recount(f *feature.Feature, rows []sent, chosen *Window) string {
	own := rows[len(rows)-1]
	if _, has := own.key(f); !has || !slices.Contains(slices.Concat(f.Events, f.ReplyTo), own.kind) {
		return ""
	}
	if f.Depth > 0 {
		return recountRecent(f, counted(f, rows), own)
	}
	var amounts, ages []int64
	var sum, squares int64
	cards := map[string]bool{}
	for _, e := range counted(f, rows) {
		if chosen != nil && !chosen.Span(f, own.arrived).Has(e.time) {
			continue
		}
		amounts, ages = append(amounts, e.amount), append(ages, max(own.arrived-e.time, 0))
		sum, squares, cards[e.card] = sum+e.amount, squares+e.amount*e.amount, true
	}
	figures := map[feature.Kind]int64{feature.Count: int64(len(amounts)), feature.Sum: sum, feature.Distinct: int64(len(cards))}
	if len(amounts) > 0 {
		figures[feature.Max], figures[feature.Min] = slices.Max(amounts), slices.Min(amounts)
		figures[feature.FirstSeen], figures[feature.LastSeen] = slices.Max(ages), slices.Min(ages)
		for _, kind := range []feature.Kind{feature.Avg, feature.Stddev} {
			figures[kind], _ = kind.Statistic(big.NewInt(int64(len(amounts))), big.NewInt(sum), big.NewInt(squares))
		}
	}
	if figure, has := figures[f.Kind]; has {
		return fmt.Sprint(figure)
	}
	return ""
}

func recountRecent(f *feature.Feature, events []sent, own sent) string {
	hasher := event.NewHasher(nil)
	slices.SortFunc(events, func(a, b sent) int {
		return cmp.Or(cmp.Compare(b.time, a.time), hasher.ID([]byte(a.id)).Compare(hasher.ID([]byte(b.id))))
	})
	events = events[:min(len(events), f.Depth)]
	switch {
	case f.Kind == feature.Same && own.card != "":
		return fmt.Sprint(len(slices.DeleteFunc(events, func(e sent) bool { return e.card != own.card })))
	case f.Kind == feature.Last && len(events) == f.Depth:
		return fmt.Sprint(events[f.Depth-1].amount)
	}
	return ""
}

// recentFeatures join those of the test's file.
const recentFeatures = `
  - {name: last_amount, events: auth, by: card, window: 24h, last: amount}
  - {name: declined_third, events: auth, reply_to: quote, by: card, window: 1h, last: amount, nth: 3, exclude_current: true, where: {outcome: [declined]}}
  - {name: same_card, events: auth, reply_to: quote, by: device, window: 24h, same: card, of_last: 3, exclude_current: true}
  - {name: declined_same_card, events: [auth, login], by: device, window: 7d, same: card, of_last: 64, where: {outcome: [declined]}}
`

// latestFeatures join those of the test's file, if some rows are revisions.
const latestFeatures = `
  - {name: latest_spend, events: auth, by: card, window: 24h, sum: amount, revisions: latest}
  - {name: declined_spend, events: auth, by: card, window: 1h, sum: amount, revisions: latest, where: &declined {outcome: [declined]}}
  - {name: declined_before, events: auth, by: card, window: 24h, exclude_current: true, revisions: latest, where: *declined}
  - {name: declined_cards, events: auth, by: device, window: 24h, distinct: card, revisions: latest, where: *declined}
  - {name: declined_last, events: auth, by: card, window: 24h, last: amount, revisions: latest, where: *declined}
  - {name: latest_same_card, events: auth, by: device, window: 24h, same: card, of_last: 2, revisions: latest}
`

// expectRecount checks one row in so many.
func expectRecount(t *testing.T, rows []sent, runBytes, every int) {
	t.Helper()
	lines, places := []string{"id,type,card,device,outcome,time,arrived,amount,rev"}, make([]int, len(rows))
	for i, e := range rows {
		lines = append(lines, fmt.Sprintf("%s,%s,%s,%s,%s,%d,%d,%d,%d", e.id, e.kind, e.card, e.device, e.outcome, e.time, e.arrived, e.amount, e.revision))
		places[i] = i
	}
	b := prepared(t, CSV, strings.Join(lines, "\n"))
	b.Features = must.Get(featurefile.Parse("", []byte(b.Features.File()+recentFeatures)))
	if slices.ContainsFunc(rows, func(e sent) bool { return e.revision > 0 }) {
		b.Features = must.Get(featurefile.Parse("", []byte(strings.Replace(b.Features.File(), "fields:", "fields:\n  rev: revision", 1)+latestFeatures)))
	} else {
		b.Reading.Source.Ignore = []string{"rev"}
	}
	for _, f := range b.Features.Features {
		from, to := feature.FormatDuration(f.Window/2), ",1s"
		if f.Kind == feature.Distinct {
			to = ""
		}
		if w, err := ParseWindow(fmt.Sprintf("w%d=%s,%s%s", f.Index, f.Name, from, to), b.Features); err == nil && f.Calendar == nil && len(b.Windows) < feature.MaxChosen {
			b.Windows = append(b.Windows, w)
		}
	}
	if len(b.Windows) < 8 {
		t.Fatalf("only %d windows were chosen", len(b.Windows))
	}
	b.runBytes = runBytes
	got := strings.Split(outputOf(t, b), "\n")[1:]
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(rows[a].arrived, rows[b].arrived) })
	var arrived []sent
	for _, place := range places {
		arrived = append(arrived, rows[place])
		if place%every != 0 {
			continue
		}
		want := []string{rows[place].id, string(appendTime(nil, rows[place].time))}
		for _, f := range b.Features.Features {
			want = append(want, recount(f, arrived, nil))
		}
		for _, w := range b.Windows {
			want = append(want, recount(b.Features.Features[w.Feature], arrived, &w))
		}
		if got[place] != strings.Join(want, ",") {
			t.Fatalf("%+v gave\n%s, not\n%s", rows[place], got[place], strings.Join(want, ","))
		}
	}
}

func TestEveryReplyEqualsARecountOfWhatHadArrived(t *testing.T) {
	for _, runBytes := range []int{0, 1 << 8, 1 << 12, 1 << 14} {
		seed := rand.Uint64()
		t.Log("seed", seed)
		expectRecount(t, madeUp(rand.New(rand.NewPCG(seed, 0)), 400), runBytes, 1)
	}
}

func TestEveryReplyToARevisionEqualsARecount(t *testing.T) {
	for _, runBytes := range []int{0, 1 << 8} {
		seed := rand.Uint64()
		t.Log("seed", seed)
		random := rand.New(rand.NewPCG(seed, 0))
		rows := madeUp(random, 600)
		for i := range rows {
			rows[i].revision = random.Int64N(4)
		}
		expectRecount(t, rows, runBytes, 1)
	}
}

func TestAnExtremeOutlastsAnyNumberOfDisplacedCopies(t *testing.T) {
	const start = 1_800_000_000_000
	var rows []sent
	for i := range int64(40) {
		rows = append(rows, sent{fmt.Sprint("e", i%20), "auth", "a", "x", "", start + 100 - i, start + 100 + i, 1000 - i, 0})
	}
	expectRecount(t, rows, 0, 1)
}

func TestABusyKeyKeepsTheMembersInItsWindow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var rows []sent
	for i := range int64(20_000) {
		at := 1_800_000_000_000 + 700*i
		rows = append(rows, sent{fmt.Sprint("e", i-i%2*random.Int64N(9)), "auth", fmt.Sprint("c", random.IntN(9000)), "x", "", at, at, 30_000 - i, 0})
	}
	expectRecount(t, rows, 1<<18, 997)
}
