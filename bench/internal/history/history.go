// Package history makes up files of Tallowmere's past events, for timing imports.
package history

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"time"
)

// The populations and shares are those of `velocity load`, and so is the spelling of keys.
const (
	cards     = 300e6
	accounts  = 200e6
	devices   = 60e6
	addresses = 50e6
	merchants = 100e3
	authShare = 0.27
	maxAmount = 50_000
)

var countries = []string{"GB", "FR", "DE", "US", "BR", "IN", "NG", "JP"}

// An event is a row of a file. An empty value is absent.
type event struct {
	ID       string    `parquet:"id"`
	Type     string    `parquet:"type,dict"`
	Time     time.Time `parquet:"time,timestamp(millisecond)"`
	Card     string    `parquet:"card,optional"`
	Account  string    `parquet:"account,optional"`
	Device   string    `parquet:"device"`
	IP       string    `parquet:"ip"`
	Email    string    `parquet:"email"`
	Merchant string    `parquet:"merchant"`
	Amount   int64     `parquet:"amount,optional"`
	Country  string    `parquet:"country,dict"`
}

// fieldNames go with event.fields.
var fieldNames = [...]string{"card", "account", "device", "ip", "email", "merchant", "amount", "country"}

func (e *event) fields() [len(fieldNames)]string {
	var amount string
	if e.Amount != 0 {
		amount = strconv.FormatInt(e.Amount, 10)
	}
	return [...]string{e.Card, e.Account, e.Device, e.IP, e.Email, e.Merchant, amount, e.Country}
}

// newEvent draws an event from the span before end.
func newEvent(end time.Time, span time.Duration) event {
	address := zipf(addresses)
	e := event{
		ID: "past-" + strconv.FormatUint(rand.Uint64(), 16), Time: end.Add(-rand.N(span)).Truncate(time.Millisecond),
		Device: key("device-", zipf(devices)), Merchant: key("merchant-", zipf(merchants)), Country: countries[address%len(countries)],
		IP: netip.AddrFrom4([4]byte{240 | byte(address>>24), byte(address >> 16), byte(address >> 8), byte(address)}).String(),
	}
	if rand.Float64() < authShare {
		card := zipf(cards)
		e.Type, e.Card, e.Email, e.Amount = "auth", key("card-", card), email(2*card), 1+rand.Int64N(maxAmount)
	} else {
		account := zipf(accounts)
		e.Type, e.Account, e.Email = "login", key("account-", account), email(2*account+1)
	}
	return e
}

func key(prefix string, number int) string { return prefix + strconv.Itoa(number) }

func email(number int) string { return key("email-", number) + "@example.com" }

// zipf draws a rank from 1 with the exponent 0.8.
func zipf(population float64) int {
	root := 1 + rand.Float64()*(math.Pow(population+1, 0.2)-1)
	return int(root * root * root * root * root)
}
