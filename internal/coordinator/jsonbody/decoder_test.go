package jsonbody_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
)

func TestEvent(t *testing.T) {
	var d jsonbody.Decoder
	got, err := d.Event([]byte(` {"fields": {"a": "x\u00e9\n", "\u0062": 12345678901234567890123, "c": null, "d": [1, {}], "e": true, "f": "\ud800"},
		"time": 1799143200123, "type": "auth", "id": "\"1\""} ` + "\r\n"))
	want := &intake.Event{ID: `"1"`, Type: "auth", Time: time.UnixMilli(1799143200123), Fields: []intake.Field{
		intake.Text("a", "xé\n"), intake.Number("b", "12345678901234567890123"), intake.Text("c", ""),
		intake.Unusable("d"), intake.Bool("e", true), intake.Garbled("f"),
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	got, err = d.Event([]byte(`{"id": "2", "time": null, "fields": null}`))
	if want := (&intake.Event{ID: "2", Fields: []intake.Field{}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("a reused decoder gave %+v, %v", got, err)
	}
}

func TestAStampIsATimeThatIsNotTheEventsOwn(t *testing.T) {
	var d jsonbody.Decoder
	for body, undated := range map[string]bool{`{"stamp": 1000, "time": null}`: true, `{"time": 1000, "stamp": null}`: false} {
		if e, err := d.Event([]byte(body)); err != nil || e.Time.UnixMilli() != 1000 || intake.IsUndated(e) != undated {
			t.Errorf("%s gave %+v, %v", body, e, err)
		}
	}
}

func TestMistakes(t *testing.T) {
	var d jsonbody.Decoder
	for body, want := range map[string]intake.Code{
		``: intake.InvalidJSON, `null`: intake.InvalidJSON, `[]`: intake.InvalidJSON, `id=4111`: intake.InvalidJSON,
		`{"id": "a"`: intake.InvalidJSON, `{"id": "a",}`: intake.InvalidJSON, `{"id": "a"} {}`: intake.InvalidJSON,
		`{"fields": {"card": 04111}}`:    intake.InvalidJSON,
		`{"fields": {"card": "4111\x"}}`: intake.InvalidJSON,
		`{"id": 4111}`:                   intake.InvalidID,
		`{"id": "\ud800"}`:               intake.InvalidID,
		`{"time": "4111"}`:               intake.InvalidTime,
		`{"time": {}}`:                   intake.InvalidTime,
		`{"time": 1, "stamp": 1}`:        intake.InvalidRequest,
		`{"type": 1}`:                    intake.InvalidRequest,
		`{"fields": ["4111"]}`:           intake.InvalidRequest,
		`{"feilds": {}}`:                 intake.InvalidRequest,
		`{"hashed": "4111"}`:             intake.InvalidRequest,
		`{"id": "a", "id": "b"}`:         intake.InvalidRequest,

		"{}" + strings.Repeat(" ", jsonbody.MaxSize-1): intake.TooLarge,
	} {
		_, err := d.Event([]byte(body))
		mistake, ok := errors.AsType[*intake.Error](err)
		if !ok || mistake.Code != want || strings.Contains(mistake.Message, "4111") {
			t.Errorf("%.40s: got %v, want code %s", body, err, want)
		}
	}
}

func TestQueryAndImport(t *testing.T) {
	var d jsonbody.Decoder
	q, err := d.Query([]byte(`{"features": ["a", "b"], "fields": {"card": "c"}}`))
	want := (&intake.Query{Fields: []intake.Field{intake.Text("card", "c")}, Features: []string{"a", "b"}})
	if err != nil || !reflect.DeepEqual(q, want) {
		t.Errorf("got %+v, %v", q, err)
	}
	for _, c := range [][2]string{{`{"hashed": "ab"}`, "ab"}, {`{}`, ""}} {
		if _, from, err := d.Import([]byte(c[0])); err != nil || from.Fingerprint != c[1] {
			t.Errorf("%s: got %q, %v", c[0], from, err)
		}
	}
}

func TestBatch(t *testing.T) {
	var d jsonbody.Decoder
	body := []byte(`{"events": [ {"id": "a"} , 7 ]}`)
	if got, err := d.Batch(body, 2); err != nil || !reflect.DeepEqual(got, [][]byte{[]byte(`{"id": "a"}`), []byte(`7`)}) {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := d.Batch(body, 1); err == nil {
		t.Error("a batch over the limit was accepted")
	}
}

const typical = `{"id":"auth-7f3a","type":"auth","time":"2027-01-05T10:00:00.123Z","fields":` +
	`{"card":"tok_123","device":"d-9","ip":"192.0.2.7","email":"a@example.com","merchant":"m-1","amount":1299}}`

func FuzzEventAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add([]byte(typical))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, err := new(jsonbody.Decoder).Event(body)
		if err == nil && !json.Valid(body) {
			t.Error("accepted bad JSON")
		}
		var object map[string]json.RawMessage
		if mistake, ok := errors.AsType[*intake.Error](err); ok && mistake.Code == intake.InvalidJSON &&
			json.Unmarshal(body, &object) == nil && object != nil {
			t.Errorf("turned down good JSON: %v", err)
		}
	})
}

func BenchmarkEvent(b *testing.B) {
	var d jsonbody.Decoder
	for body := []byte(typical); b.Loop(); {
		_, _ = d.Event(body)
	}
}
