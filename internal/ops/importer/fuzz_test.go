package importer

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

const fuzzedFeatures = `
fields: {card: key, email: email, ip: ip, amount: integer, country: label}
features:
  - {name: spend, events: auth, by: [card, email, ip], window: 1m, sum: amount, where: {country: GB}}`

type fuzzedRow struct {
	ID      string `json:"id"      parquet:"id"`
	Type    string `json:"type"    parquet:"type"`
	Time    int64  `json:"time"    parquet:"time"`
	Card    string `json:"card"    parquet:"card"`
	Email   string `json:"email"   parquet:"email"`
	IP      string `json:"ip"      parquet:"ip"`
	Amount  string `json:"amount"  parquet:"amount"`
	Country string `json:"country" parquet:"country"`
}

func FuzzARowOfAnyFormatCountsAsItWouldLiveOrIsReported(f *testing.F) {
	defs, hasher := must.Get(featurefile.Parse("test", []byte(fuzzedFeatures))), event.NewHasher([]byte("secret"))
	f.Add("a", "4111", "A@b.c", "192.0.2.1", "1299", "GB")
	f.Add("a,\"b\"", "tok\n1", " é@b ", "::ffff:1.2.3.4", "-12.0", "1.5")
	f.Add("1", "43.00", "NULL", "", "1e3", "TRUE")
	f.Fuzz(func(t *testing.T, id, card, email, ip, amount, country string) {
		const at = 1_700_000_000_123
		if !utf8.ValidString(id + " " + card + " " + email + " " + ip + " " + amount + " " + country) {
			t.Skip("JSON can't spell that")
		}
		amount = strings.ReplaceAll(amount, ",", ".") // only a file may have a decimal comma
		row := fuzzedRow{id, "auth", at, card, email, ip, amount, country}
		var table, columns bytes.Buffer
		must.Succeed(t, errors.Join(parquet.Write(&columns, []fuzzedRow{row}), csv.NewWriter(&table).WriteAll([][]string{
			{"time", "id", "type", "card", "email", "ip", "amount", "country"}, {"1700000000123", id, "auth", card, email, ip, amount, country},
		})))

		var live intake.Request
		var want event.Event
		liveErr := live.Record(defs, hasher, &intake.Event{ID: id, Type: "auth", Time: time.UnixMilli(at), Fields: []intake.Field{
			intake.Text("card", card), intake.Text("email", email), intake.Text("ip", ip), intake.Text("amount", amount), intake.Text("country", country),
		}}, at)
		if _, carried := event.HashInCarriedID(id); carried {
			t.Skip("only an import takes that id")
		} else if liveErr == nil {
			must.Succeed(t, want.Decode(live.Encoded))
		}
		for name, content := range map[string][]byte{"a.csv": table.Bytes(), "a.jsonl": must.Get(json.Marshal(row)), "a.parquet": columns.Bytes()} {
			path := filepath.Join(t.TempDir(), name)
			must.Succeed(t, os.WriteFile(path, content, 0o600))
			events, report, err := scanEvents(t.Context(), fuzzedFeatures, []string{path}, Reading{})
			switch {
			case err != nil:
				if id == "a" && card == "4111" && email == "A@b.c" && ip == "192.0.2.1" && amount == "1299" && country == "GB" {
					t.Errorf("%s: a plain row gives %v", name, err)
				}
			case liveErr != nil || len(events) != 1:
				t.Errorf("%s gives %d events, and the live one %v", name, len(events), liveErr)
			case string(events[0].ID()) != id || events[0].Time != at || !bytes.Equal(events[0].Content(), want.Content()):
				t.Errorf("%s gives %+v, and not %+v", name, events[0], want)
			case (report.Incomplete > 0) != (len(live.Warnings) > 0 && live.Warnings[0].LeftOut()):
				t.Errorf("%s has %d incomplete rows, and the live event the warnings %v", name, report.Incomplete, live.Warnings)
			}
		}
	})
}
