package importer

import (
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

func TestCentsBesideACurrencyRefuseTheirColumn(t *testing.T) {
	for _, amount := range []string{"19,99 €", "R$ 19,9", "Rs. 19.99", "19.99 kr.", "$1,299.50", "(1.299,05)", "EUR 1 299,50"} {
		for _, content := range []string{
			"id,type,time,amount\na,auth,NOW,500\nb,auth,NOW,\"" + amount + "\"\n",
			line("a", `"amount":500`) + line("b", `"amount":"`+amount+`"`),
		} {
			if stored, messages := (valueCase{content: content}).run(t); len(stored) > 0 || !strings.Contains(messages, "--scale amount=N") {
				t.Errorf("beside %s, %d events were stored: %s", amount, len(stored), messages)
			}
		}
	}
}

func TestABadAmountWithoutCentsLeavesItsColumnAlone(t *testing.T) {
	for _, amount := range []string{"19,00 €", "Rs. 19", "unknown"} {
		if stored, messages := (valueCase{content: line("a", `"amount":500`) + line("b", `"amount":"`+amount+`"`)}).run(t); len(stored) != 2 {
			t.Errorf("beside %s, %d events were stored: %s", amount, len(stored), messages)
		}
	}
}

// halfFloat is a type that the Parquet library reads, but has no name for.
type halfFloat struct{ parquet.Type }

func (halfFloat) LogicalType() *format.LogicalType {
	return &format.LogicalType{Value: &format.Float16Type{}}
}

func TestTheBytesOfAHalfFloatAreNoKey(t *testing.T) {
	fortyTwo := [2]byte{0x40, 0x51}
	content := parquetRow(t, "card", parquet.Leaf(halfFloat{parquet.FixedLenByteArrayType(2)}), fortyTwo)
	if stored, messages := (valueCase{content: content}).run(t); len(stored) > 0 || !strings.Contains(messages, "16-bit") {
		t.Errorf("%d events were stored: %s", len(stored), messages)
	}
}

// A file of withdrawals or subscriptions has no amount with cents, but its places for them show the unit.
func TestWholeAmountsWithPlacesForCentsNeedAScale(t *testing.T) {
	t.Parallel()
	const amounts, want = "id,type,time,amount\na,auth,NOW,", "--scale amount=N"
	storeNothing(t, map[string]valueCase{
		"CSV":             {content: amounts + "20.00\n", want: want},
		"four places":     {content: amounts + "-20.0000\n", want: want},
		"a decimal comma": {content: "id;type;time;amount\na;auth;NOW;20,00\n", want: want},
		"JSON":            {content: line("a", `"amount":20.00`), want: want},
		"Parquet":         {content: parquetRow(t, "amount", parquet.Decimal(2, 18, parquet.Int64Type), int64(2000)), want: want},
	})
	for name, sound := range map[string]valueCase{
		"a data frame's float": {content: amounts + "20.0\n"},
		"a Parquet float":      {content: parquetRow(t, "amount", parquet.Leaf(parquet.DoubleType), 20.0)},
		"a unit that is given": {content: amounts + "20.00\n", reading: Reading{}.scaled(0)},
	} {
		if stored, messages := sound.run(t); len(stored) != 1 || messages != "" {
			t.Errorf("%s: %d events were stored: %s", name, len(stored), messages)
		}
	}
}
