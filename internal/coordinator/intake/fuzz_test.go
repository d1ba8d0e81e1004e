package intake_test

import (
	"bytes"
	"errors"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
)

// An event reaches a node encoded, in its plain form, or from a copy that was kept for a resend. Each must give the same keys.
// A value must never cost the event, since a fraudster may control it.
func FuzzEveryWayEncodesAnEventAlike(f *testing.F) {
	f.Add(uint8(0), "4111", " A@Example.com", "::ffff:192.0.2.1", "12.0", "GB")
	f.Add(uint8(0b11001), "4.1e1", "Ａ\u200b@ß", "fe80::1%eth0", "-1E3", "1.50")
	f.Add(uint8(0b1100000), "\xff", "\xff", "64:ff9b::1.2.3.4", "7", "x")
	f.Fuzz(func(t *testing.T, forms uint8, card, email, ip, amount, country string) {
		padding := strings.Repeat(" ", int(forms>>5)*intake.MaxValue/2)
		e := auth()
		for i, value := range []string{card, email, ip, amount, country} {
			name := []string{"card", "email", "ip", "amount", "country"}[i]
			if _, isNumber := intake.ParseDecimal(value); isNumber && forms>>i&1 != 0 {
				e.Fields = append(e.Fields, number(name, value))
			} else {
				e.Fields = append(e.Fields, text(name, padding+value))
			}
		}
		r, decoded := record(t, e.Fields...)
		for _, w := range r.Warnings {
			if field, _ := defs.FieldNumber(w.Field); w.LeftOut() && decoded.Present().Has(field) {
				t.Errorf("the event has a field, though %s", w.Message)
			}
		}

		plain, err := r.AppendPlain(nil, e.ID, e.Type, e.Fields)
		if err != nil {
			t.Skip(err)
		}
		if got, err := new(intake.PlainReader).Encode(defs, hasher, plain, true, now); err != nil || !bytes.Equal(got, r.Encoded) {
			t.Errorf("its plain form gives %x and %v, not %x", got, err, r.Encoded)
		}

		var kept intake.EventCopy
		kept.SetCompact(e, defs)
		if again, _ := record(t, kept.Fields...); !bytes.Equal(again.Encoded, r.Encoded) || len(again.Warnings) != len(r.Warnings) {
			t.Errorf("its copy gives %x and %v, not %x and %v", again.Encoded, again.Warnings, r.Encoded, r.Warnings)
		}
	})
}

func FuzzAPlainFormIsRefusedOrGivesASoundEvent(f *testing.F) {
	e := auth(text("card", "a"), text("email", "B@c"), text("ip", "::1"), integer("amount", 5), intake.Bool("country", true))
	var r intake.Request
	err := r.Record(defs, hasher, e, now)
	plain, plainErr := r.AppendPlain(nil, e.ID, e.Type, e.Fields)
	if err := errors.Join(err, plainErr); err != nil {
		f.Fatal(err)
	}
	f.Add(plain, true)
	f.Add(plain, false)
	f.Fuzz(func(t *testing.T, form []byte, isEvent bool) {
		var fresh, used intake.PlainReader
		_, _ = used.Encode(defs, hasher, plain, true, now) // nothing of it may be left in the next
		encoded, err := fresh.Encode(defs, hasher, form, isEvent, now)
		again, errAgain := used.Encode(defs, hasher, form, isEvent, now)
		if !reflect.DeepEqual(err, errAgain) || err == nil && !bytes.Equal(encoded, again) {
			t.Fatalf("a new reader gives %x and %v, and a used one %x and %v", encoded, err, again, errAgain)
		} else if err != nil {
			return
		}
		var got event.Event
		if err := got.Decode(encoded); err != nil || isEvent != (len(got.ID()) > 0) {
			t.Errorf("it gives %+v, and %v", got, err)
		}
		if age := time.Duration(now-got.Time) * time.Millisecond; isEvent && (got.Time < now-defs.IDMemory || age < -time.Hour) {
			t.Errorf("it takes an event that is %v old", age)
		}
	})
}

func FuzzAWholeNumberIsReadExactlyOrNotAtAll(f *testing.F) {
	for _, number := range []string{"12", "-9223372036854775808", "9.223372036854775807e18", "12990e-1", "+.5E1", "0e999", "18446744073709551617"} {
		f.Add(number)
	}
	f.Fuzz(func(t *testing.T, number string) {
		got, ok := intake.ParseWhole(number)
		if _, isNumber := intake.ParseDecimal(number); !isNumber { // math/big also takes 0x10 and 1/2, and exponents too large to work out
			if ok {
				t.Errorf("%q is no number, and gives %d", number, got)
			}
			return
		}
		want, isNumber := new(big.Rat).SetString(number)
		if !isNumber || ok != (want.IsInt() && want.Num().IsInt64()) || ok && got != want.Num().Int64() {
			t.Errorf("%q gives %d, %t", number, got, ok)
		}
	})
}
