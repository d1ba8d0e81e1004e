package backtest

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestACalendarFollowsTheSummerTimeOfAnyYear(t *testing.T) {
	for _, year := range []string{"1975", "2023", "2026"} {
		inYear := strings.NewReplacer("Y", year).Replace
		b := prepared(t, CSV, inYear("id,type,time,card\na,auth,Y-06-30T11:00:00Z,c\nb,auth,Y-06-30T23:30:00Z,c\nc,auth,Y-07-01T11:00:00Z,c\n"))
		b.Features = must.Get(featurefile.Parse("", []byte(`{fields: {card: key}, features: [
{name: day, events: auth, by: card, window: day, timezone: Europe/London},
{name: month, events: auth, by: card, window: month, timezone: Europe/London}]}`)))
		want := inYear("id,time,day,month\na,Y-06-30T11:00:00.000Z,1,1\nb,Y-06-30T23:30:00.000Z,1,1\nc,Y-07-01T11:00:00.000Z,2,2\n")
		if got := outputOf(t, b); got != want {
			t.Errorf("got\n%s", got)
		}
	}
}
