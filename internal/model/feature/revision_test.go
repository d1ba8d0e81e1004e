package feature_test

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

const revisedFile = `
fields: {card: key, status: label, rev: revision}
features:
  - {name: attempts, events: auth, by: card, window: 1m}
  - {name: payments, events: auth, by: card, window: 30d, revisions: latest, where: {status: ok}}`

func parseRevised(replacements ...string) *feature.Set {
	return must.Get(featurefile.Parse("test", []byte(strings.NewReplacer(replacements...).Replace(revisedFile))))
}

func revisedRow(t *testing.T, status string, revision int64) (row event.Row) {
	var b event.Builder
	b.SetIdentifier(0, event.Hash{Hi: 1})
	b.SetLabel(1, status)
	b.SetInteger(2, revision)
	must.Succeed(t, row.Event.Decode(b.Append(nil, event.NewHasher(nil), event.Head{ID: "e", Version: 1})))
	row.Groups = 1
	return row
}

func TestABackfillBringsAWithdrawalThatCountsNothing(t *testing.T) {
	group := parseRevised("window: 1m", "window: 1m, where: {status: ok}").Groups[0]
	if reversed, declined := revisedRow(t, "reversed", 1), revisedRow(t, "declined", 0); !group.Backfills(&reversed.Event) || group.Backfills(&declined.Event) {
		t.Error("of the copies that pass no filter, only a revision matters")
	}
}

// If a withdrawal went before the copy that it beats, the event would count again.
func TestAWithdrawalIsKeptAsLongAsItsEvent(t *testing.T) {
	defs := parseRevised()
	paid, reversed, declined := revisedRow(t, "ok", 0), revisedRow(t, "reversed", 1), revisedRow(t, "declined", 0)
	if defs.NeededFor(&reversed) != defs.NeededFor(&paid) || defs.NeededFor(&declined) >= defs.NeededFor(&paid) {
		t.Errorf("a payment is needed for %d, its reversal for %d, and a decline for %d",
			defs.NeededFor(&paid), defs.NeededFor(&reversed), defs.NeededFor(&declined))
	}
}

func TestAClusterKeepsItsOneRevisionField(t *testing.T) {
	defs := parseRevised()
	for want, wanted := range map[string]*feature.Set{
		"number their revisions in the field rev":   parseRevised("rev:", "version:"),
		"rev can't change from revision to integer": parseRevised("rev: revision", "rev: integer", "revisions: latest, ", ""),
	} {
		if _, err := defs.Evolve(wanted); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
	if more := defs.Lacking(&parseRevised("rev:", "version:").Schema); more != nil {
		t.Errorf("it would declare %+v for another history", more)
	}
}

func TestRevisionsSurviveTheirSpelling(t *testing.T) {
	defs, plain := parseRevised(), parseRevised("revisions: latest, ", "")
	if again := must.Get(featurefile.ParseWritten(defs.File())); !defs.Matches(again) || !again.Feature("payments").Latest || defs.Matches(plain) {
		t.Errorf("the file is spelled\n%s", defs.File())
	}
}
