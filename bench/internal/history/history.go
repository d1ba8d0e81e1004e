// Package history makes up files of Tallowmere's past events, for timing imports.
package history

import (
	"math/rand/v2"
	"net/netip"
	"strconv"
	"time"

	"example.com/velocity/bench/internal/population"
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

// newEvent draws an event from the span before end. Its keys are spelled as `velocity load` spells them.
func newEvent(end time.Time, span time.Duration) event {
	address := population.Addresses.Draw()
	e := event{
		ID: "past-" + strconv.FormatUint(rand.Uint64(), 16), Time: end.Add(-rand.N(span)).Truncate(time.Millisecond),
		Device: key("device-", population.Devices.Draw()), Merchant: key("merchant-", population.Merchants.Draw()),
		Country: countries[address%uint64(len(countries))],
		IP:      netip.AddrFrom4([4]byte{240 | byte(address>>24), byte(address >> 16), byte(address >> 8), byte(address)}).String(),
	}
	if population.DrawAuth() {
		card := population.Cards.Draw()
		e.Type, e.Card, e.Email, e.Amount = "auth", key("card-", card), email(2*card), int64(population.DrawAmount())
	} else {
		account := population.Accounts.Draw()
		e.Type, e.Account, e.Email = "login", key("account-", account), email(2*account+1)
	}
	return e
}

func key(prefix string, number uint64) string { return prefix + strconv.FormatUint(number, 10) }

func email(number uint64) string { return key("email-", number) + "@example.com" }
