package snapshot

import (
	"testing"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
)

// A testTape is one replica's, which the test sends piece by piece.
type testTape struct {
	Piece
	family *feature.Family
	data   []byte
}

func newTape(family *feature.Family, id TapeID, began uint64, head Snapshot) *testTape {
	return &testTape{Piece{Key: 9, Hot: true, Tape: id, Series: 1, Began: began, Through: began}, family, BeginTape(nil, &head, family)}
}

// add returns a piece with some more copies, and a reply that needs it.
func (tape *testTape) add(facts ...*feature.Fact) ([]byte, Reply) {
	tape.Offset += len(tape.Data)
	tape.data = append(tape.data, list(tape.family, 0, facts...)...)
	tape.Data = tape.data[tape.Offset:]
	return tape.Append(nil), reply(tape.family, tape.Through, Snapshot{Tape: tape.Tape, TapeLength: len(tape.data)})
}

type tapeTest struct {
	*testing.T
	Merger
	logins *feature.Family
}

func (t *tapeTest) send(tape *testTape, facts ...*feature.Fact) Reply {
	piece, reply := tape.add(facts...)
	if err := t.Follower.Take(cluster.NodeID(tape.Tape), 0, piece, 0); err != nil {
		t.Fatal(err)
	}
	return reply
}

// want takes zeros for replies that don't fit.
func (t *tapeTest) want(logins, accounts int64, scored *feature.Fact, replies ...Reply) {
	t.Helper()
	var got Result
	fits, err := t.Merge(t.logins, asOf, scored, feature.Day, replies, &got)
	if err != nil || fits != (logins != 0) || got.Values[0] != logins || got.Values[1] != accounts {
		t.Errorf("fits is %v with %v (%v), want %d and %d", fits, got.Values[:2], err, logins, accounts)
	}
}

// twoTapes began at the indexes 5 and 3. Between those, login 1 was applied.
func twoTapes(plain *testing.T) (t *tapeTest, ahead, behind *testTape) {
	family := testFamily(plain)
	head := Snapshot{Base: tally.Totals{tally.Number(10), tally.Number(4)}, Depth: 2, Recent: list(family, 3, login(1, 1))}
	return &tapeTest{T: plain, logins: family}, newTape(family, 1, 5, head), newTape(family, 2, 3, Snapshot{})
}

func TestTapesAddUpAsTheyGrow(plain *testing.T) {
	t, a, b := twoTapes(plain)
	t.want(12, 5, nil, t.send(b, login(1, 1), login(2, 1)), t.send(a, login(3, 3)))
	t.want(13, 6, login(4, 4), t.send(a, login(2, 1), login(4, 4)), t.send(b, login(4, 4)))
	t.want(13, 6, login(1, 1), t.send(a), t.send(b))
	t.want(14, 6, login(5, 3), t.send(a), t.send(b))
}

func TestATapeJoinsOnlyOnceTheMergeHasAllBeforeIt(plain *testing.T) {
	t, a, b := twoTapes(plain)
	t.want(10, 4, nil, t.send(a), t.send(b))
	later, earlier := newTape(t.logins, 3, 7, Snapshot{}), newTape(t.logins, 4, 2, Snapshot{})
	t.want(0, 0, nil, t.send(a), t.send(later, login(3, 3)))
	a.Through = 7
	t.want(12, 6, nil, t.send(a, login(2, 2)), t.send(later))
	t.want(0, 0, nil, t.send(a), t.send(earlier))
}

func TestALaggardLeadsOnceItHasCaughtUp(plain *testing.T) {
	t, a, _ := twoTapes(plain)
	laggard := newTape(t.logins, 2, 1, Snapshot{Base: tally.Totals{tally.Number(9), tally.Number(3)}})
	t.want(0, 0, nil, t.send(a, login(2, 2)), t.send(laggard))
	laggard.Through = 5
	t.want(11, 5, nil, t.send(a), t.send(laggard, login(1, 1)))
}

func TestOfTapesWithDifferentCorrectionsTheFullerAnswers(plain *testing.T) {
	t, a, b := twoTapes(plain)
	b.Correction, b.Through = 7, 5
	t.want(11, 5, nil, t.send(b, login(1, 1)), t.send(a, login(2, 2)))
	t.want(0, 0, nil, t.send(b, login(3, 3)), t.send(a))
	t.want(3, 3, nil, t.send(b, login(2, 2)), t.send(a))
}

func TestATapeWithAnotherCorrectionCountsOnlyUpToItsReply(plain *testing.T) {
	t, a, b := twoTapes(plain)
	b.Correction, b.Through = 7, 5
	fromA, fromB := t.send(a, login(2, 2)), t.send(b, login(1, 1), login(3, 3))
	t.send(b, login(4, 4))
	t.want(0, 0, nil, fromA, fromB)
	if !t.AwaitsPieces() {
		t.Error("the merge doesn't await pieces")
	}
	t.send(a, login(3, 3), login(5, 5))
	t.want(13, 7, nil, fromA, fromB)
}

func TestATapeThatBeganAfterItsLeadStandsForTheLeadsEntries(plain *testing.T) {
	t, lead, other := twoTapes(plain)
	other.Correction, other.Through = 7, 5
	late := newTape(t.logins, 3, 8, Snapshot{})
	fromLate := t.send(late) // its base has login 2, which was applied between 5 and 8
	lead.Through = 8
	t.want(11, 5, nil, fromLate, t.send(lead, login(2, 2)))
	t.want(0, 0, nil, t.send(other, login(1, 1), login(3, 3)), fromLate)
}

func TestATapeIsNotFullerForHavingAnotherCopyOfAnID(plain *testing.T) {
	narrow, dayLater, dayEarlier := login(2, 2), login(2, 2), login(2, 2)
	narrow.Counts, dayLater.Time, dayEarlier.Time = 1, asOf+feature.Day+1, asOf-feature.Day-1
	for name, c := range map[string]struct{ onFuller, onOther *feature.Fact }{
		"it counts on fewer features": {narrow, login(2, 2)},
		"it may be an earlier event":  {login(2, 2), dayLater},
		"it may be a later event":     {login(2, 2), dayEarlier},
	} {
		plain.Run(name, func(plain *testing.T) {
			t, a, b := twoTapes(plain)
			b.Correction, b.Through = 7, 5
			t.want(0, 0, nil, t.send(a, c.onFuller, login(3, 3)), t.send(b, login(1, 1), c.onOther))
		})
	}
}

func TestTapesThatDoNotFit(plain *testing.T) {
	for name, replies := range map[string]func(t *tapeTest, a, b *testTape) []Reply{
		"a piece is lost": func(t *tapeTest, a, b *testTape) []Reply {
			t.send(b)
			b.add(login(2, 2))
			return []Reply{t.send(a), t.send(b, login(3, 3))}
		},
		"the lead doesn't reach back": func(t *tapeTest, a, b *testTape) []Reply {
			b.Began = 2
			return []Reply{t.send(a), t.send(b)}
		},
		"another series": func(t *tapeTest, a, b *testTape) []Reply {
			b.Series = 2
			return []Reply{t.send(a), t.send(b)}
		},
		"one id has two members": func(t *tapeTest, a, b *testTape) []Reply {
			return []Reply{t.send(a, login(2, 2)), t.send(b, login(2, 3))}
		},
		"lists, then a tape": func(t *tapeTest, a, _ *testTape) []Reply { return []Reply{reply(t.logins, 9, Snapshot{}), t.send(a)} },
		"a tape, then lists": func(t *tapeTest, a, _ *testTape) []Reply { return []Reply{t.send(a), reply(t.logins, 9, Snapshot{})} },
	} {
		plain.Run(name, func(plain *testing.T) {
			t, a, b := twoTapes(plain)
			t.want(0, 0, nil, replies(t, a, b)...)
		})
	}
}

func TestAKeyIsFollowedOnItsNodesUntilItCools(plain *testing.T) {
	t, a, _ := twoTapes(plain)
	t.send(a, login(2, 2))
	layout := &cluster.Map{Shards: []cluster.Shard{{Seats: []cluster.NodeID{1, 2}}}}
	to := func(node cluster.NodeID) Following { return t.Follower.AppendFollowing(nil, node, layout) }
	if !to(1).Has(9) || to(1).Has(8) || to(1).Length(1) != len(a.data) || !to(2).Has(9) || to(2).Length(1) != 0 || len(to(3)) != 0 {
		t.Errorf("the nodes are told %x, %x and %x", to(1), to(2), to(3))
	}
	t.Follower.Forget(followFor + time.Millisecond)
	if len(to(1)) != 0 || len(t.Follower.byID) != 0 {
		t.Errorf("later node 1 is told %x, and %d tapes are kept", to(1), len(t.Follower.byID))
	}
}

func FuzzTapes(f *testing.F) {
	family := testFamily(f)
	piece, answer := newTape(family, 1, 5, Snapshot{Recent: list(family, 3, login(1, 1))}).add(login(2, 2))
	f.Add(piece, answer.Data)
	f.Fuzz(func(t *testing.T, pieces, data []byte) {
		var m Merger
		var got Result
		_ = m.Follower.Take(1, 0, pieces, 0)
		if fits, err := m.Merge(family, asOf, login(1, 1), feature.Day, []Reply{{5, data}}, &got); fits && err != nil {
			t.Fatalf("%+v fits, with %v", got, err)
		}
	})
}
