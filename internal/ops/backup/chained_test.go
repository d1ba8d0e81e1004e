package backup

import "testing"

// Only London's log still has Dublin's old event. Dublin loads it again after its backup has reread its log.
func TestAStandbyOfAStandbyGetsTheEventsThatOneLoadsAgain(t *testing.T) {
	t.Run("while it stays one", func(t *testing.T) { lengthenAlongAChain(t, false) })
	t.Run("once it is promoted", func(t *testing.T) { lengthenAlongAChain(t, true) })
}

func lengthenAlongAChain(t *testing.T, switches bool) {
	t.Parallel()
	r := newRegions(t, 3)
	dublin, london, paris := r.sites[0], r.sites[1], r.sites[2]
	pass := func(from *site, to ...*site) {
		from.backUp()
		for _, s := range to {
			r.restore(s, from)
		}
	}
	dublin.Map.Features = definitionsOf("", authsOfAnHour)
	id := r.send("auth", 0)
	r.demote(dublin)
	pass(dublin, london, paris)
	r.promote(london, false)
	pass(london, dublin)
	r.wait(5 * day)
	dublin.Expire()
	paris.Expire()
	pass(dublin, paris)
	longer := definitionsOf("", authsOfAnHour, authsOfAMonth)
	r.apply(london, longer)
	r.apply(dublin, longer)
	pass(dublin, paris)
	pass(london, dublin)
	if switches {
		r.demote(london)
		pass(london, dublin)
		r.promote(dublin, false)
	}
	pass(dublin, paris)
	if !idsOf(dublin)[id] {
		t.Fatal("Dublin hasn't loaded the event again")
	}
	if whole := paris.Map.Features.Feature("auths").Whole(r.now()); !whole || !idsOf(paris)[id] {
		t.Errorf("that the longer window is whole in Paris is %t, and that it has the event is %t", whole, idsOf(paris)[id])
	}
	r.exchange()
	r.exchange()
	if echoed := r.exchange(); echoed > 0 {
		t.Errorf("%d events still travel", echoed)
	}
}
