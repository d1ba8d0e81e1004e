package rollout

import (
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestOldCopiesAreDistrustedOnlyOnceTheLogKeepsMore(t *testing.T) {
	const now = 1000 * feature.Day
	of := func(header, window string) *feature.Set {
		text := header + "fields: {card: key}\nfeatures: [{name: a, events: auth, by: card, window: " + window + "}, {name: b, events: login, by: card, window: 1h}]"
		return must.Get(featurefile.Parse("test", []byte(text)))
	}
	week, month, lean := of("", "7d"), of("", "30d"), of("retention: lean\n", "30d")
	for name, c := range map[string]struct {
		state        Backfill
		former, next *feature.Set
		want         int64
	}{
		"a new log":                   {Backfill{}, nil, week, 1},
		"the same features":           {Backfill{AlikeFrom: 1, KeptFrom: 5}, month, month, 1},
		"a shorter log":               {Backfill{AlikeFrom: 1}, month, week, 1},
		"a longer log":                {Backfill{AlikeFrom: 1}, week, month, now - week.Retention()},
		"a full log after a lean one": {Backfill{AlikeFrom: 1}, lean, month, now - 2*lean.IDMemory},
		"a log of release 0.6":        {Backfill{KeptFrom: 5}, month, month, 5},
		"a lean one of that release":  {Backfill{KeptFrom: 5}, lean, lean, 5 + lean.Reach()},
	} {
		if got := c.state.alikeFromAfter(c.former, c.next, now); got > c.want || got < c.want-2*feature.Hour || (got == 1) != (c.want == 1) || got == 0 {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
