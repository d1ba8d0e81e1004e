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
