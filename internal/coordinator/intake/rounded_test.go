package intake_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/testing/must"
)

func TestAnIntegerInAKeyMayNotLookRounded(t *testing.T) {
	defs := mustParse(`{fields: {account: integer, amount: integer}, features: [{name: spend, events: auth, by: account, window: 1h, sum: amount}]}`)
	for written, rounded := range map[string]bool{
		"9007199254740992.0": true, "4.000123456789e+15": true, "9007199254740993": false, "-9007199254740993": false, "1299.0": false, "1.299e3": false,
	} {
		for _, field := range []func(name, value string) intake.Field{intake.Number, intake.Text} {
			var r intake.Request
			e := auth(field("account", written), field("amount", written))
			e.Time = time.UnixMilli(now)
			must.Succeed(t, r.Import(defs, hasher, e, "", now))
			if flagged := len(r.Warnings) > 0; flagged != rounded || flagged && (r.Warnings[0].Field != "account" || len(r.Warnings) > 1 && r.Warnings[1].LeftOut()) {
				t.Errorf("%s has the warnings %+v", written, r.Warnings)
			}
		}
	}
}
