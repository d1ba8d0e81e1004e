package spelling

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func london(t *testing.T) *time.Location {
	zone, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func TestSpellingsOfOneTime(t *testing.T) {
	want := time.Date(2026, 7, 5, 13, 4, 5, 0, time.UTC)
	for times, spellings := range map[Times][]string{
		{}: {
			"2026-07-05T13:04:05Z", " 2026-07-05t13:04:05.000z ", "2026-07-05 13:04:05+00", "2026-07-05 13:04:05,000 UTC",
			"2026-07-05 18:34:05 +0530", "2026-07-05T08:04:05-05:00", "2026-07-05 14:04:05 +0100 BST", "2026/7/5 13:04:05Z",
			"Sun, 05 Jul 2026 13:04:05 GMT", "July 5, 2026 1:04:05\u202fpm UTC", "20260705T130405Z", "05-JUL-2026 14:04:05 GMT+01",
			"1783256645000", "1783256645000.0", "20260705130405Z",
		},
		{Zone: london(t)}:                  {"2026-07-05 14:04:05", "2026-07-05T13:04:05Z", "20260705140405", "20260705140405.0"},
		{Zone: time.UTC, Unit: "us"}:       {"20260705130405000", "20260705 130405"},
		{Zone: time.UTC, DateOrder: "dmy"}: {"05/07/2026 13:04:05", "5.7.2026, 13:04:05"},
		{Zone: time.UTC, DateOrder: "mdy"}: {"7/5/2026 1:04:05 PM", "07-05-2026 13:04:05"},
		{Unit: "s"}:                        {"1783256645", "1783256645.0004"},
		{Unit: "us"}:                       {"1783256645000999"},
		{Unit: "ns"}:                       {"1783256645000000000"},
	} {
		parser := TimeParser{Times: times}
		for _, text := range spellings {
			if got, err := parser.Parse(text); err != nil || !got.Equal(want) {
				t.Errorf("%q gave %v, %v", text, got, err)
			}
		}
	}
}

func TestDoubtfulTimesAreRefused(t *testing.T) {
	for _, test := range []struct {
		times      Times
		text, want string
	}{
		{Times{}, "", "required"},
		{Times{}, "2026-07-05 13:04:05", "--timezone"},
		{Times{}, "05/07/2026 13:04:05Z", "--date-order"},
		{Times{}, "1783256645", "--time-unit s"},
		{Times{}, "1783256645000000", "--time-unit us"},
		{Times{}, "46208.54", "neither"},
		{Times{}, "260705130405", "neither"},
		{Times{}, "01052026130405", "neither"},
		{Times{}, "4242424242424242", "neither"},
		{Times{}, "202607051304", "--timezone"},
		{Times{Zone: time.UTC}, "20260705", "time of day"},
		{Times{Zone: time.UTC}, "2026070513", "time of day"},
		{Times{Unit: "ns"}, "12", "neither"},
		{Times{Zone: time.UTC}, "2026-07-05", "time of day"},
		{Times{Zone: time.UTC}, "2026-07-05 13:04:05 CST", "numeric offset"},
		{Times{Zone: time.UTC}, "2026-07-05 13:04:05+31", "numeric offset"},
		{Times{Zone: time.UTC, DateOrder: "mdy"}, "25/07/2026 13:04:05", "is not a date"},
		{Times{Zone: time.UTC, DateOrder: "dmy"}, "05/07/26 13:04:05", "four-digit year"},
		{Times{Zone: london(t)}, "2026-10-25 01:30:00", "twice or never"},
		{Times{Zone: london(t)}, "2026-03-29 01:30:00", "twice or never"},
	} {
		parser := TimeParser{Times: test.times}
		if got, err := parser.Parse(test.text); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%q gave %v, %v; want a message with %q", test.text, got, err, test.want)
		}
	}
}

func TestAmounts(t *testing.T) {
	for _, test := range []struct{ thousands, text, want string }{
		{"", "1299", "1299"}, {"", "-5.0", "-5.0"}, {"", "12,99", "12.99"}, {"", "1e+05", "1e+05"}, {"", "1.234567E7", "1.234567E7"},
		{"", "1250.000", "1250.000"}, {"", "$5", "$5"},
		{",", "-1,234,567.50", "-1234567.50"}, {",", "1.234", "1.234"}, {".", "1.000", "1000"}, {".", "1.299,5", "1299.5"},
		{" ", "1 299,50", "1299.50"},
		{"", "1.000", ""}, {"", "1,234", ""}, {"", "1,234.50", ""}, {"", "1'234", ""}, {"", "1.23457E+11", ""},
		{",", "12,99", ""}, {".", "1250.000", ""}, {".", "19.99", ""}, {".", "1,234.50", ""},
	} {
		column := Column{Cells: Cells{Thousands: test.thousands}}
		if got, err := column.Amount(test.text); got != test.want && err == nil || (err != nil) != (test.want == "") {
			t.Errorf("%+v gave %q, %v", test, got, err)
		}
	}
}

func TestAlteredKeysAreRefusedUnlessVerbatim(t *testing.T) {
	careful, verbatim := Column{}, Column{Cells: Cells{Verbatim: true}}
	for _, key := range []string{
		"4.11111E+15", "4,1E+15", "1.0E7", "1e+05", "0E-10", "12345.0", "43.00", "-43,00", "250.000", "1,234,567", " tok", `="007"`, "'007",
	} {
		_, refusal := careful.Key(key)
		if got, _ := verbatim.Key(key); refusal == nil || got != key {
			t.Errorf("%q should need --verbatim", key)
		}
	}
	for _, key := range []string{"007", "1234e567", "+441632960000", "10.0.0.0", "192.168.100.200", "17.10", "12-34", "a b"} {
		if got, err := careful.Key(key); got != key {
			t.Errorf("%q gave %q, %v", key, got, err)
		}
	}
}

func TestKeysThatAreNumbers(t *testing.T) {
	for _, test := range []struct{ thousands, text, want string }{
		{"", "43.00", "43"}, {"", "430", "430"}, {",", "250.000", "250"}, {".", "250.000", "250000"}, {",", "1,234.0", "1234"},
		{"", "250.000", ""}, {"", "4.11111E+15", ""},
	} {
		column := Column{Cells: Cells{Thousands: test.thousands}, AsNumber: true}
		if got, err := column.Key(test.text); got != test.want {
			t.Errorf("%+v gave %q, %v", test, got, err)
		}
	}
}

func TestAKeyWithGroupedDigitsNeedsItsMarkNamed(t *testing.T) {
	for _, mark := range []string{",", ".", "\u00a0", "\u202f"} {
		for _, digits := range []string{"4_000_123", "4_000_123_456", "4_000_123_456_789_011"} {
			key := strings.ReplaceAll(digits, "_", mark)
			if _, err := new(Column).Key(key); err == nil {
				t.Errorf("%q passed", key)
			}
			named := Column{Cells: Cells{Thousands: mark}, AsNumber: true}
			if got, err := named.Key(key); err != nil || got != strings.ReplaceAll(digits, "_", "") {
				t.Errorf("%q with its mark: got %q, %v", key, got, err)
			}
		}
	}
	for _, key := range []string{"1.234", "192.168.100.200", "612 345 678", "10.2.300"} {
		if got, err := new(Column).Key(key); err != nil || got != key {
			t.Errorf("%q: got %q, %v", key, got, err)
		}
	}
}
