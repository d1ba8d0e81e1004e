package ingest

import (
	"math/bits"
	"slices"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/replica/delivery"
)

func authOnEveryKey(layout *cluster.Map, time int64) []byte {
	hasher, b := event.NewHasher(nil), new(event.Builder)
	for _, name := range []string{"card", "device", "ip", "email", "merchant"} {
		field, _ := layout.Features.FieldNumber(name)
		b.SetIdentifier(field, hasher.Identifier([]byte(name)))
	}
	auth, _ := layout.Features.TypeNumber("auth")
	return b.Append(nil, hasher, event.Head{ID: "a", Type: auth, Time: time, Version: 1})
}

func TestAnImportedEventGoesOnlyToTheKeysThatItCanStillAffect(t *testing.T) {
	const now = 1_800_000_000_000
	layout, err := cluster.NewMap("test", "", []cluster.Node{{ID: 1}}, 1, 20, featurefile.Reference())
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		age, agreed int64
		keys        int
	}{
		{25 * feature.Hour, now, 5}, // it hides a copy in the address's last hour
		{26 * feature.Hour, now, 4},
		{3 * feature.Day, now, 2},
		{14 * feature.Day, now, 2}, // it hides a copy in the first day of a week
		{15 * feature.Day, now, 1},
		{15 * feature.Day, 0, 6}, // the device and merchant have two groups,
	} {
		events := [][]byte{authOnEveryKey(layout, now-c.age)}
		split := newSplit(layout, c.agreed, delivery.ImportStep, events)
		if err := split.addAll(events, nil); err != nil {
			t.Fatal(err)
		}
		keys, whole := 0, 0
		for _, offer := range slices.Concat(split.offers(delivery.ImportHome), split.offers(delivery.ImportRest)) {
			_ = event.EachRow(offer.Rows, func(row *event.Row) error {
				keys, whole = keys+bits.OnesCount64(uint64(row.Groups)), whole+len(row.Event.ID())
				return nil
			})
		}
		if keys != c.keys || whole != 1 {
			t.Errorf("%+v: %d keys, and %d whole rows", c, keys, whole)
		}
	}
}
