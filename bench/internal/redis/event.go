package redis

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/velocity/bench/internal/population"
)

const keysPerEvent = 5

type event struct {
	id     uint64
	keys   [keysPerEvent]uint64 // card or account, device, ip, email, device with merchant
	time   uint32               // Unix seconds
	amount uint32
	typ    uint8
}

// generate returns an event of the everyday mix for each due time. 5% are copies of one of the 1,000 before.
func generate(due []time.Duration, start uint32) []event {
	events := make([]event, len(due))
	for i := range events {
		if i > 0 && rand.Float64() < 0.05 {
			events[i] = events[i-1-rand.N(min(i, 1000))]
			continue
		}
		e, who := event{id: uint64(i), typ: login, time: start + uint32(due[i]/time.Second)}, population.Accounts.Draw()
		if population.DrawAuth() {
			e.typ, e.amount, who = auth, population.DrawAmount(), population.Cards.Draw()
		}
		on := population.Devices.Draw()
		e.keys = [keysPerEvent]uint64{who, on, population.Addresses.Draw(), who, on<<20 | population.Merchants.Draw()}
		events[i] = e
	}
	return events
}

// kind returns the index in kinds of one of the event's keys.
func (e *event) kind(slot int) int {
	if slot == 0 && e.typ == auth {
		return 0
	}
	return slot + 1
}

// key names one of the event's keys among those of all kinds.
func (e *event) key(slot int) uint64 { return scramble(e.keys[slot]<<3 | uint64(e.kind(slot))) }

func (e *event) shard(slot, shards int) int { return int(e.key(slot) >> 32 * uint64(shards) >> 32) }

// call returns the function call that counts the event on one of its keys.
func (e *event) call(c valkey.Client, slot int, now uint32) valkey.Completed {
	name := functionNames[e.kind(slot)][e.typ]
	b := append(appendHash(append(make([]byte, 0, 64), '{', name[0]), e.key(slot)), '}')
	keySize := len(b)
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(appendHash(b, e.id), e.time), now)
	text := string(appendHash(binary.LittleEndian.AppendUint64(b, uint64(e.amount)), e.key(0)))
	return c.B().Fcall().Function(name).Numkeys(1).Key(text[:keySize]).Arg(text[keySize:]).Build()
}

// appendHash stands in for a keyed hash of 96 bits.
func appendHash(b []byte, x uint64) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b, scramble(x+1)), uint32(scramble(^x)))
}

func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// recount returns the reply that call should get, given each event on the key once.
func (e *event) recount(slot int, now uint32, history []*event) string {
	var reply []byte
	for _, f := range kinds[e.kind(slot)] {
		if !f.Takes(e.typ) {
			continue
		}
		var value uint64
		start, members := (now-f.Window)/f.Bucket*f.Bucket, map[uint64]bool{}
		for _, past := range history {
			switch {
			case past.time < start || !f.Takes(past.typ):
			case f.Sum:
				value += uint64(past.amount)
			case !f.Distinct || !members[past.keys[0]]:
				members[past.keys[0]] = true
				value++
			}
		}
		reply = binary.LittleEndian.AppendUint64(reply, value)
	}
	return string(reply)
}
