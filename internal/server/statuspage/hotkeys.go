package statuspage

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/counters"
)

const (
	hotKeysPerReplica = 16
	hotKeysShown      = 10
	// hotKeysOfAKind keeps an attack from many devices from hiding the addresses behind it.
	hotKeysOfAKind = 4
)

type hotKey struct {
	Kind      string  `json:"kind"` // the fields of the key, such as "device + merchant"
	Hash      string  `json:"hash"`
	Events    int     `json:"events"`
	OverMS    int64   `json:"over_ms"`
	PerSecond float64 `json:"per_second"`
}

func describeKeys(keys []counters.HotKey) []hotKey {
	described := make([]hotKey, len(keys))
	for i, k := range keys {
		over := max(k.Over, time.Second) // a few events in an instant aren't a rate
		kind := strings.Join(k.Family.Features[0].By, " + ")
		described[i] = hotKey{kind, k.Key.String(), k.Copies, over.Milliseconds(), float64(k.Copies) / over.Seconds()}
	}
	return described
}

// hottest picks the keys to show, busiest first. Of several replicas' figures for a key, it takes the one over the
// longest time, since a replica that has just restarted saw old events all at once.
func hottest(keys []hotKey) []hotKey {
	slices.SortFunc(keys, func(a, b hotKey) int { return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(b.OverMS, a.OverMS)) })
	keys = slices.CompactFunc(keys, func(a, b hotKey) bool { return a.Hash == b.Hash })
	slices.SortStableFunc(keys, func(a, b hotKey) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	shown, ofKind := []hotKey{}, map[string]int{}
	for _, k := range keys {
		ofKind[k.Kind]++
		if ofKind[k.Kind] <= hotKeysOfAKind && len(shown) < hotKeysShown {
			shown = append(shown, k)
		}
	}
	return shown
}
