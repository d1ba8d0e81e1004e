package snapshot

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/must"
)

const modelLogins, modelAccounts = 12, 7

// modelFamily has a sum in place of testFamily's count. Each login adds a bit of its own, so it says which were counted.
func modelFamily(t *testing.T) *feature.Family {
	defs, err := feature.New([]feature.Field{
		{Name: "ip", Type: feature.IP}, {Name: "bit", Type: feature.Integer}, {Name: "account", Type: feature.Key},
	}, []*feature.Feature{
		{Name: "logins", By: []string{"ip"}, Window: feature.Minute, Bucket: feature.Second, Kind: feature.Sum, Of: "bit"},
		{Name: "accounts", By: []string{"ip"}, Window: feature.Minute, Bucket: feature.Second, Kind: feature.Distinct, Of: "account"},
	}, feature.Day)
	must.Succeed(t, err)
	return defs.Families[0]
}

func modelLogin(id uint64) *feature.Fact {
	fact := login(id, 0)
	fact.Operands = [2]event.Hash{{Hi: 1 << id}, {Hi: 1 + id%modelAccounts}}
	return fact
}

// figuresOf returns the bits of some logins, and the number of their accounts.
func figuresOf(ids ...[]uint64) [2]int64 {
	var logins, accounts uint64
	for _, id := range slices.Concat(ids...) {
		logins, accounts = logins|1<<id, accounts|1<<(id%modelAccounts)
	}
	return [2]int64{int64(logins), int64(bits.OnesCount64(accounts))}
}

func accountsOf(logins int64) int64 {
	var ids []uint64
	for rest := uint64(logins); rest != 0; rest &= rest - 1 {
		ids = append(ids, uint64(bits.TrailingZeros64(rest)))
	}
	return figuresOf(ids)[1]
}

// presentIn returns the mask of the distinct feature, if some logins have an id's account.
func presentIn(ids []uint64, id uint64) uint8 {
	if figuresOf(ids, []uint64{id})[1] == figuresOf(ids)[1] {
		return 2
	}
	return 0
}

// A tapeModel is three replicas of one key, which get its logins in any order, and one coordinator that follows them.
type tapeModel struct {
	Merger
	random   *rand.Rand
	logins   *feature.Family
	sent     []uint64
	log      []uint64 // one login an entry
	replicas [3]modelReplica
	tapes    TapeID
}

type modelReplica struct {
	applied     int
	held, taped []uint64
	tape        *testTape
}

// A modelReply is kept with all that its replica had by then.
type modelReply struct {
	Reply
	had []uint64
}

func (m *tapeModel) step(r *modelReplica) {
	switch id := 1 + m.random.Uint64N(modelLogins); m.random.IntN(3) {
	case 0:
		m.sent, r.held = append(m.sent, id), append(r.held, id)
	case 1:
		if !slices.Contains(m.log, id) {
			m.sent, m.log = append(m.sent, id), append(m.log, id)
		}
	default:
		r.applied += m.random.IntN(len(m.log) - r.applied + 1)
	}
}

func (m *tapeModel) beginTape(r *modelReplica) {
	base, depth := figuresOf(m.log[:r.applied]), m.random.IntN(r.applied+1)
	head := Snapshot{Base: tally.Totals{tally.Number(base[0]), tally.Number(base[1])}, Depth: uint64(depth)}
	for i := r.applied - depth; i < r.applied; i++ {
		head.Recent = append(head.Recent, list(m.logins, 3&^presentIn(m.log[:i], m.log[i]), modelLogin(m.log[i]))...)
	}
	m.tapes++
	r.tape, r.taped = newTape(m.logins, m.tapes, uint64(r.applied), head), slices.Clone(m.log[:r.applied])
	r.tape.Correction = m.random.Uint64N(2)
}

// read stores the scored login, unless its id is zero, and tapes all that is new.
func (m *tapeModel) read(t *testing.T, from int, scored uint64) modelReply {
	r := &m.replicas[from]
	if r.tape == nil || m.random.IntN(3) == 0 {
		m.beginTape(r)
	}
	applied, answer := m.log[:r.applied], Snapshot{Tape: r.tape.Tape}
	if scored != 0 {
		m.sent, r.held, answer.Present = append(m.sent, scored), append(r.held, scored), presentIn(applied, scored)
	}
	if slices.Contains(applied, scored) {
		answer.Included = 3
	}
	for i, id := range slices.Concat(applied, r.held) {
		if !slices.Contains(r.taped, id) {
			r.taped = append(r.taped, id)
			r.tape.data = append(r.tape.data, list(m.logins, presentIn(applied[:min(i, len(applied))], id), modelLogin(id))...)
		}
	}
	r.tape.Through = uint64(r.applied)
	piece, _ := r.tape.add()
	must.Succeed(t, m.Follower.Take(cluster.NodeID(from+1), 0, piece, 0))
	answer.TapeLength = len(r.tape.data)
	return modelReply{reply(m.logins, uint64(r.applied), answer), slices.Clone(r.taped)}
}

func TestAnyTapesThatFitCountAllThatTheirReplicasHad(t *testing.T) {
	family, fitted := modelFamily(t), 0
	for seed := range uint64(10_000) {
		m := &tapeModel{random: rand.New(rand.NewPCG(seed, 0)), logins: family}
		scored := m.random.Uint64N(2) * (1 + m.random.Uint64N(modelLogins))
		var fact *feature.Fact
		if scored != 0 {
			fact = modelLogin(scored)
		}
		var replies []modelReply
		for range 8 {
			for range 4 {
				m.step(&m.replicas[m.random.IntN(3)])
			}
			replies = append(replies, m.read(t, m.random.IntN(3), scored))
		}
		for range 20 {
			if m.random.IntN(4) == 0 {
				m.step(&m.replicas[m.random.IntN(3)])
				replies = append(replies, m.read(t, m.random.IntN(3), scored))
			}
			a, b := replies[m.random.IntN(len(replies))], replies[m.random.IntN(len(replies))]
			var got Result
			fits, err := m.Merge(family, asOf, fact, feature.Day, []Reply{a.Reply, b.Reply}, &got)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			} else if !fits {
				continue
			}
			fitted++
			least, most := figuresOf(a.had, b.had), figuresOf(m.sent)
			if v := got.Values; least[0]&^v[0] != 0 || v[0]&^most[0] != 0 || v[1] != accountsOf(v[0]) {
				t.Fatalf("seed %d: got the logins %b on %d accounts, want from %b to %b", seed, v[0], v[1], least[0], most[0])
			}
		}
	}
	if fitted < 30_000 {
		t.Errorf("only %d of 200,000 pairs fitted", fitted)
	}
}
