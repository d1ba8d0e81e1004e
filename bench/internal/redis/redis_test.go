package redis

import (
	"math/rand/v2"
	"os/exec"
	"testing"

	"example.com/velocity/bench/internal/machine"
)

// The comparison is fair only if the functions count rightly: this plays late events and retries over some weeks.
func TestTheFunctionsAgreeWithARecount(t *testing.T) {
	program, err := exec.LookPath("redis-server")
	if err != nil {
		t.Fatal("needs redis-server on PATH")
	}
	m, err := machine.Reserve(t.Context(), 1, 12)
	if err != nil {
		t.Fatal(err)
	}
	f := &fleet{Options: Options{Machine: m, Program: program, Dir: t.TempDir()}}
	defer func() { _ = f.stop() }() // the test removes the folder anyway
	if err := f.start(t.Context(), Setup{primaries: 1}, 0); err != nil {
		t.Fatal(err)
	}
	client, random := f.primaries[0].admin, rand.New(rand.NewPCG(1, 2))
	pick := func(n int) uint64 { return uint64(random.IntN(1 + random.IntN(n))) }
	now, histories := unixNow(), map[uint64][]*event{}
	var sent []*event
	for id := range uint64(8000) {
		now += random.Uint32N(3)
		if random.IntN(100) == 0 {
			now += random.Uint32N([]uint32{100, 1000, 10000, 3 * day}[random.IntN(4)])
		}
		e := &event{
			id: id, typ: uint8(auth + random.IntN(2)), time: now - random.Uint32N(2)*random.Uint32N(50),
			amount: random.Uint32N(1e6), keys: [keysPerEvent]uint64{pick(60), pick(20), pick(20), pick(60), pick(100)},
		}
		if back := 1 + random.IntN(500); back <= min(50, len(sent)) && now-sent[len(sent)-back].time < day {
			e = sent[len(sent)-back]
		}
		sent = append(sent, e)
		for slot := range keysPerEvent {
			if e.id == id {
				histories[e.key(slot)] = append(histories[e.key(slot)], e)
			}
			got, err := client.Do(t.Context(), e.call(client, slot, now)).ToString()
			if want := e.recount(slot, now, histories[e.key(slot)]); got != want {
				t.Fatalf("event %d, key %d: got %x, %v; want %x", id, slot, got, err, want)
			}
		}
	}
}
