package redis

import (
	_ "embed"
	"fmt"
	"strings"
	"text/template"
)

// Event types, as bits.
const (
	auth  = 1
	login = 2
	both  = auth | login
)

// Durations in seconds.
const (
	minute = 60
	hour   = 60 * minute
	day    = 24 * hour
)

type feature struct {
	Name           string
	Events         uint8
	Window, Bucket uint32
	Sum, Distinct  bool
}

func (f feature) Takes(eventType uint8) bool { return f.Events&eventType != 0 }

// kinds holds the reference features, by kind of key: card, account, device, ip, email, and device with merchant.
var kinds = [...][]feature{{
	{Name: "card_auths_1m", Events: auth, Window: minute, Bucket: 1},
	{Name: "card_auths_1h", Events: auth, Window: hour, Bucket: minute},
	{Name: "card_auths_30d", Events: auth, Window: 30 * day, Bucket: day},
	{Name: "card_spend_24h", Events: auth, Window: day, Bucket: hour, Sum: true},
}, {
	{Name: "account_logins_1m", Events: login, Window: minute, Bucket: 1},
	{Name: "account_logins_1h", Events: login, Window: hour, Bucket: minute},
	{Name: "account_logins_30d", Events: login, Window: 30 * day, Bucket: day},
}, {
	{Name: "device_events_1m", Events: both, Window: minute, Bucket: 1},
	{Name: "device_events_24h", Events: both, Window: day, Bucket: hour},
	{Name: "device_cards_10m", Events: auth, Window: 10 * minute, Bucket: 10, Distinct: true},
	{Name: "device_accounts_10m", Events: login, Window: 10 * minute, Bucket: 10, Distinct: true},
}, {
	{Name: "ip_events_1m", Events: both, Window: minute, Bucket: 1},
	{Name: "ip_events_1h", Events: both, Window: hour, Bucket: minute},
	{Name: "ip_accounts_10m", Events: login, Window: 10 * minute, Bucket: 10, Distinct: true},
}, {
	{Name: "email_events_24h", Events: both, Window: day, Bucket: hour},
	{Name: "email_logins_10m", Events: login, Window: 10 * minute, Bucket: 10},
}, {
	{Name: "device_merchant_events_10m", Events: both, Window: 10 * minute, Bucket: 10},
	{Name: "device_merchant_auths_7d", Events: auth, Window: 7 * day, Bucket: day},
}}

// functionNames has a name for each kind of key and event type. They are short, since every call sends one.
var functionNames = [len(kinds)][login + 1]string{
	{auth: "ca"}, {login: "al"}, {auth: "da", login: "dl"}, {auth: "ia", login: "il"},
	{auth: "ea", login: "el"}, {auth: "ma", login: "ml"},
}

//go:embed library.lua.tmpl
var libraryTemplate string

// A function is what the template needs for one kind of key and event type: lists of Lua variables, their formats
// for struct.pack, and their values for a new key.
type function struct {
	Name     string
	Type     uint8
	Features []feature
	Life     uint32

	Header, HeaderFormat, EmptyHeader      string
	Tail, TailFormat, EmptyTail, SizedTail string
	Reply, ReplyFormat                     string
}

func newFunction(name string, eventType uint8, features []feature) function {
	fn := function{
		Name: name, Type: eventType, Features: features, Life: day + hour, ReplyFormat: "<",
		Header: "spill", HeaderFormat: "<I4", EmptyHeader: "0",
		Tail: "ids", TailFormat: "Hc0", EmptyTail: "''", SizedTail: "#ids, ids",
	}
	for i, f := range features {
		fn.Life = max(fn.Life, f.Window+f.Bucket+hour)
		fn.Tail += fmt.Sprintf(", s%d", i)
		fn.TailFormat += "Hc0"
		fn.EmptyTail += ", ''"
		fn.SizedTail += fmt.Sprintf(", #s%[1]d, s%[1]d", i)
		if f.Takes(eventType) {
			fn.Reply += fmt.Sprintf(", n%d", i)
			fn.ReplyFormat += "i8"
		}
		if !f.Distinct {
			fn.Header += fmt.Sprintf(", o%[1]d, c%[1]d, v%[1]d, n%[1]d", i)
			fn.HeaderFormat += map[bool]string{false: "I4I4I4I4", true: "I4I4i8i8"}[f.Sum]
			fn.EmptyHeader += ", 0, 0, 0, 0"
		}
	}
	return fn
}

// library returns the Lua source that FUNCTION LOAD takes.
func library() (string, error) {
	var functions []function
	for kind, names := range functionNames {
		for eventType, name := range names {
			if name != "" {
				functions = append(functions, newFunction(name, uint8(eventType), kinds[kind]))
			}
		}
	}
	var source strings.Builder
	err := template.Must(template.New("library").Parse(libraryTemplate)).Execute(&source, functions)
	return source.String(), err
}
