package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func datedLine(id string, age time.Duration) string {
	return fmt.Sprintf(`{"id":%q,"type":"auth","time":%d,"fields":{"card":"c"}}`+"\n", id, time.Now().Add(-age).UnixMilli())
}

func withLongWindow() *feature.Set {
	file := strings.NewReplacer("fields:\n", "fields:\n  shop: key\n", "features:\n", "features:\n  - {name: long, events: auth, by: shop, window: 90d}\n").
		Replace(string(must.Get(os.ReadFile("../../model/feature/featurefile/tallowmere.yaml"))))
	return must.Get(featurefile.Parse("test", []byte(file)))
}

func TestAnOpenPipeNotesItsGapsAndFollowsTheFeatures(t *testing.T) {
	t.Parallel()
	const age = 80 * 24 * time.Hour
	var started atomic.Pointer[pipedImport]
	p := startPipe(t, Reading{}, func(o *Options) {
		call := o.Client.Call
		o.noteWait = time.Hour // so that a slow machine doesn't pass for a control shard that is down
		o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
			if strings.HasPrefix(path, transfer.Prefix+"events") {
				if p := started.Swap(nil); p != nil && p.gaps().Types["auth"] == 0 {
					t.Error("a row was sent before the gap of the expired one")
				}
			}
			return call(ctx, addr, method, path, body)
		}
	})
	started.Store(p)
	p.write(write{datedLine("expired", age) + line("a", `"card":"c"`), 1})
	if started.Load() != nil {
		t.Fatal("the row was stored unseen")
	}
	p.cluster.EditMap(func(m *cluster.Map) {
		m.Features = must.Get(m.Features.Evolve(withLongWindow()))
	})
	p.write(write{datedLine("old", age) + line("b", `"shop":"s"`), 1})
	if stored, err := p.end(); err != nil || stored != 3 {
		t.Errorf("%d of 3 rows were stored: %v", stored, err)
	}
}

func TestAnOpenPipeOutlastsAShard(t *testing.T) {
	t.Parallel()
	p := startPipe(t, Reading{Scale: map[string]int{"amount": 0}})
	p.write(write{line("first", `"card":"c"`), 1})
	p.cluster.EditMap(func(m *cluster.Map) {
		defs := *m.Features
		defs.Routing.Ranges = routing.Table{{Shard: m.Shards[0].ID}}
		m.Features, m.Shards, m.LastShard = &defs, m.Shards[:1], 1
	})
	for i := range 20 {
		p.write(write{line(fmt.Sprint(i), fmt.Sprintf(`"card":"%d","amount":1`, i)), 1})
	}
	if stored, err := p.end(); err != nil || stored != 21 {
		t.Errorf("%d of 21 rows were stored: %v", stored, err)
	}
}

func TestPipedRowsOfOtherKindsOfTextLoadAsTheyCome(t *testing.T) {
	t.Parallel()
	encodeAs := func(order unicode.Endianness) func(string) string {
		return func(text string) string {
			return must.Get(unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text))
		}
	}
	const card = "上不" // in UTF-16, these have the bytes of a line feed and a carriage return
	for _, encode := range []func(string) string{encodeAs(unicode.LittleEndian), encodeAs(unicode.BigEndian), strings.Clone} {
		for _, end := range []string{"\r\n", "\r"} {
			for _, writes := range [][]write{
				{{"\uFEFFid,type,time,card\n", 0}, {"a,auth,NOW," + card + "\nb,auth,NOW," + card, 1}, {"\n", 2}},
				{{"\uFEFF" + line("a", `"card":"`+card+`"`), 1}, {line("b", `"card":"c"`), 2}},
			} {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					p := startPipe(t, Reading{})
					for _, w := range writes {
						p.write(write{encode(strings.ReplaceAll(withTimes(w.text), "\n", end)), w.rows})
					}
					if stored, err := p.end(); err != nil || stored != 2 {
						t.Errorf("%d rows were stored: %v", stored, err)
					}
				})
			}
		}
	}
}

func fileWith(t *testing.T, text string) []string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rows")
	must.Succeed(t, os.WriteFile(path, []byte(withTimes(text)), 0o600))
	return []string{path}
}

func TestARowThatBeginsWithItsTimeIsNoTitle(t *testing.T) {
	t.Parallel()
	o := optionsFor(t, historytest.Start(t, "secret"))
	o.Files, o.Reading.Source.Type = fileWith(t, "NOW,a,c\ntime,id,card\nNOW,b,c\n"), "auth"
	if _, err := Run(t.Context(), o); !strings.Contains(fmt.Sprint(err), "above the header") {
		t.Errorf("got %v", err)
	}
}

func TestAPaddedTitleMayHaveADate(t *testing.T) {
	t.Parallel()
	for _, title := range []string{"Report of 2027-01-09 08:00,,,", "2027-01-09 08:00,,,Page 1"} {
		if events, messages := load(t, title+"\ntime,id,type,card\n"+stamp+",a,auth,c\n", Reading{}); len(events) != 1 || messages != "" {
			t.Errorf("below %q, %d events were stored: %s", title, len(events), messages)
		}
	}
}

// scanEvents returns the events of some rows, by a feature file.
func scanEvents(ctx context.Context, features string, files []string, reading Reading) (events []event.Event, _ Report, _ error) {
	s := Scan{Files: files, Reading: reading, Features: must.Get(featurefile.Parse("test", []byte(features))), Hasher: event.NewHasher([]byte("secret"))}
	s.Takers = append(s.Takers, func(row *Scanned) error {
		events = append(events, event.Event{})
		return events[len(events)-1].Decode([]byte(string(row.Encoded)))
	})
	report, err := s.Run(ctx)
	return events, report, err
}

func TestACellIsABooleanIfTheFeaturesTakeItsFieldForOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		filter, cell, want string
		asText             []string
	}{
		{"true", "TRUE", "true", nil}, {"true", "False", "false", nil}, {"false", "t", "true", nil},
		{"true", "TRUE", "TRUE", []string{"present"}}, {`true, "TRUE"`, "TRUE", "TRUE", nil}, {"m", "f", "f", nil},
	} {
		features := fmt.Sprintf("fields: {present: label}\nfeatures: [{name: n, events: auth, by: present, window: 1h, where: {present: [%s]}}]", c.filter)
		events, _, err := scanEvents(t.Context(), features, fileWith(t, "id,type,time,present\na,auth,NOW,"+c.cell), Reading{AsText: c.asText})
		if must.Succeed(t, err); string(events[0].Label(0)) != c.want {
			t.Errorf("%+v: got %s", c, events[0].Label(0))
		}
	}
}

func TestAScanOfAnExportNeedsItsNetworks(t *testing.T) {
	t.Parallel()
	features := func(network string) string {
		return "fields: {ip: ip, " + network + "}\nfeatures: [{name: n, events: auth, by: " + network[:3] + ", window: 1h}]"
	}
	const same, hash = "net: {network: ip}", `"5b1f0c9e7a3d44e2906c81af"`
	fields := must.Get(featurefile.Parse("test", []byte(features(same)))).Fields
	note := fmt.Sprintf(`{"as_of":1,"kinds":{"ip":%q,"net":%q}}`, fields[0].Kind(), fields[1].Kind())
	row := `{"id":"a","type":"auth","time":1800000000000,"hashed":"9d2c41e07b65f3a8","fields":{"ip":` + hash
	files := fileWith(t, fmt.Sprintf("%s,\"net\":%s},\"export_note\":%q}\n%[1]s}}\n", row, hash, note))
	if _, report, err := scanEvents(t.Context(), features(same), files, Reading{}); err != nil || report.Incomplete != 1 {
		t.Errorf("one row lacks its network, but got %+v, %v", report, err)
	}
	if _, report, err := scanEvents(t.Context(), features(same+", unused: {network: ip, v4_bits: 8}"), files, Reading{}); err != nil || report.Incomplete != 1 {
		t.Errorf("with a network that no feature reads, got %+v, %v", report, err)
	}
	var ignoring Reading
	ignoring.Source.Ignore = []string{"net"}
	if _, report, err := scanEvents(t.Context(), features(same), files, ignoring); err != nil || report.Incomplete != 0 {
		t.Errorf("with the network ignored, got %+v, %v", report, err)
	}
	for _, other := range []string{"net: {network: ip, v4_bits: 16}", "new: {network: ip}"} {
		if _, _, err := scanEvents(t.Context(), features(other), files, Reading{}); !strings.Contains(fmt.Sprint(err), "raw rows") {
			t.Errorf("%s: got %v", other, err)
		}
	}
}

func TestAScanOfAnExportNeedsAllItsRows(t *testing.T) {
	t.Parallel()
	const features = "fields: {card: key}\nfeatures: [{name: n, events: auth, by: card, window: 1h}]"
	const row = `{"id":"a","type":"auth","time":1800000000000,"hashed":"9d2c41e07b65f3a8"`
	noted := func(note string) string { return fmt.Sprintf("%s,\"export_note\":%q}\n", row, note) }
	first, middle, last := noted(`{"counted":true}`), row+"}\n", noted(`{"counted":true,"total":{"rows":3}}`)
	var ignoring Reading
	ignoring.Source.Ignore = []string{"export_note"}
	for text, want := range map[string]error{
		first + middle + last: nil, first + middle: errPartOfAnExport, first + last: errPartOfAnExport, middle + last: errPartOfAnExport,
	} {
		if _, _, err := scanEvents(t.Context(), features, fileWith(t, text), Reading{}); !errors.Is(err, want) {
			t.Errorf("%s: got %v", text, err)
		}
		if _, _, err := scanEvents(t.Context(), features, fileWith(t, text), ignoring); err != nil {
			t.Errorf("%s: without its notes, got %v", text, err)
		}
	}
}
