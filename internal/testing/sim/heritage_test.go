package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// Whatever rewrites, moves or deletes stored rows must read them by the definitions under which they were stored.

// undoneEvents is a cluster whose second shard has events with two fields and a type that an accepted risk has undone.
type undoneEvents struct {
	*world
	t      *testing.T
	first  *feature.Set
	before map[string]string // what that shard had then
}

const undoneType = "login"

func undoFieldsAndAType(t *testing.T) *undoneEvents {
	t.Helper()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2, Reshards: true, Risks: true})
	u, seats := &undoneEvents{world: w, t: t, first: w.newestMap().Features}, w.controlSeats()
	w.gentle = false
	seats[2].kill()
	u.declare("phone", "account")
	defs := w.newestMap().Features
	for i := range 20 {
		b, head := new(event.Builder), event.Head{ID: fmt.Sprint("undone", i), Time: w.Wall()}
		b.SetIdentifier(0, w.hash("card", i))
		b.SetIdentifier(uint8(len(u.first.Fields)), w.hash("phone"))
		b.SetIdentifier(uint8(len(u.first.Fields)+1), w.hash("account"))
		if i%2 == 0 {
			head.Type = uint8(slices.Index(defs.Types, undoneType))
		}
		w.traffic.exchange(b, head)
	}
	w.Run(3 * time.Second)
	if u.before = u.homesIn(1); len(u.before) < 4 {
		t.Fatalf("the second shard has only %v", u.before)
	}
	w.operator.resumeFrom(seats[2], seats[:2]...)
	w.bringAllBack()
	w.awaitHandBacks()
	if now := w.newestMap().Features; len(now.Fields) != len(u.first.Fields) || slices.Contains(now.Types, undoneType) {
		t.Fatalf("the change wasn't undone: %v", now.Schema)
	}
	return u
}

// declare adds some fields, and the type. The feature that names it goes again, since the ledger has no values for it.
func (u *undoneEvents) declare(names ...string) {
	fields := slices.Clip(u.first.Fields)
	for _, name := range names {
		fields = append(fields, feature.Field{Name: name, Type: feature.Key})
	}
	counting := &feature.Feature{Name: "logins", Events: []string{undoneType}, By: []string{fields[0].Name}, Window: feature.Hour, Bucket: feature.Minute}
	u.operator.roll(must.Get(feature.New(fields, append(unlinked(u.first.Features), counting), feature.DefaultIDMemory)))
	u.operator.roll(must.Get(feature.New(fields, unlinked(u.first.Features), feature.DefaultIDMemory)))
}

// homesIn describes the events that have their home in a shard, by id.
func (u *undoneEvents) homesIn(shard cluster.ShardID) map[string]string {
	found, m := map[string]string{}, u.newestMap()
	must.Succeed(u.t, withView(u.machines[m.Shard(shard).Seats[0]-1].node.Replica(shard), func(v inspect.View) error {
		return v.Rows(func(row *event.Row) error {
			if e := &row.Event; row.Flags&event.Home != 0 {
				text := m.Features.Types[e.Type]
				for _, name := range []string{"phone", "account"} {
					if number, known := m.Features.FieldNumber(name); known && e.Identifiers.Has(number) && e.Identifier(number) == u.hash(name) {
						text += " " + name
					}
				}
				found[string(e.ID())] = text
			}
			return nil
		})
	}))
	return found
}

func (u *undoneEvents) expectAllIn(shards ...cluster.ShardID) {
	u.t.Helper()
	for id, want := range u.before {
		var got []string
		for _, shard := range shards {
			got = append(got, u.homesIn(shard)[id])
		}
		if !slices.Contains(got, want) {
			u.t.Errorf("event %s was %q, and is %q", id, want, got)
		}
	}
}

func (u *undoneEvents) erase(field, value string) {
	(&erasure{world: u.world, tombstone: event.Tombstone{Mark: u.hasher.Marker().MarkIn(field, u.hash(value)), At: u.Wall()}}).erase()
	u.Run(time.Second)
	(&erasure{world: u.world}).awaitOffDisk()
}

func TestARetiringShardPassesOnItsUndoneFieldsAndTypes(t *testing.T) {
	t.Parallel()
	u := undoFieldsAndAType(t)
	u.operator.fixShards(1)
	u.mustAwait("the shrink", func() bool { return len(u.newestMap().Shards) == 1 && u.resharded() })
	u.declare("account", "phone")
	u.expectAllIn(u.newestMap().Shards[0].ID)
}

// A backup reads a log again once its tail says so.
func TestATailSaysWhenItsEventsHaveGotUndoneNamesBack(t *testing.T) {
	t.Parallel()
	u := undoFieldsAndAType(t)
	read := func() (size, declared int) {
		must.Succeed(t, withView(u.machines[u.newestMap().Shard(1).Seats[0]-1].node.Replica(1), func(v inspect.View) error {
			end, err := v.Tail(t.Context(), inspect.TailQuery{Bytes: 1 << 30}, func(encoded []byte) error { size += len(encoded); return nil })
			declared = end.Declared
			return err
		}))
		return size, declared
	}
	for _, names := range [][]string{{"other"}, {"other", "account"}, {"other", "account", "more"}, {"other", "account", "more", "phone"}} {
		size, declared := read()
		u.declare(names...)
		getsBack := names[len(names)-1] != "more" // the first brings the type
		if newSize, newlyDeclared := read(); newSize > size != getsBack || newlyDeclared > declared != getsBack {
			t.Errorf("with %v, the events go from %d to %d bytes, and the names from %d to %d", names, size, newSize, declared, newlyDeclared)
		}
	}
}

func TestAKeptLogHandsBackWhatAnEarlierRiskUndid(t *testing.T) {
	t.Parallel()
	u := undoFieldsAndAType(t)
	seats := u.apart()
	for _, m := range seats {
		m.kill()
	}
	seats[0].salvage()
	u.saboteur.loseDisks(seats[1:]...)
	seats[0].start()
	u.operator.accept(seats[0])
	u.bringAllBack()
	u.awaitHandBacks()
	u.declare("account", "phone")
	u.expectAllIn(0, 1)
}

func TestAnErasureFindsAnUndoneFieldByItsName(t *testing.T) {
	t.Parallel()
	for _, declared := range [][]string{nil, {"account", "phone"}, {"other", "account", "phone"}} {
		t.Run(fmt.Sprint(declared), func(t *testing.T) {
			t.Parallel()
			u := undoFieldsAndAType(t)
			if u.declare(declared...); u.holders(u.hash("phone")) == nil {
				t.Fatal("no file has the hash")
			}
			u.erase("phone", "phone")
			if left := u.holders(u.hash("phone")); left != nil {
				t.Errorf("the hash is in %v", left)
			}
		})
	}
}

func TestAnErasureSparesTheUndoneFieldThatHadItsNumber(t *testing.T) {
	t.Parallel()
	u := undoFieldsAndAType(t)
	u.declare("account", "phone")
	u.erase("account", "phone")
	u.expectAllIn(1)
}
