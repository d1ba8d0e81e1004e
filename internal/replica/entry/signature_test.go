package entry

import (
	"encoding/binary"
	"testing"

	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

func TestASignatureTellsHistoriesApartAndIgnoresRewrittenRows(t *testing.T) {
	sign := func(term, logTime uint64, rows string) Signature {
		log := must.Get(shardlog.Open(simfs.New(1), "log", shardlog.Options{}))
		defer log.Close()
		withRows := append(binary.AppendUvarint([]byte{Rows}, logTime), rows...)
		entries := []shardlog.Entry{{Index: 1, Term: 1, Data: withRows}, {Index: 2, Term: term}}
		must.Succeed(t, log.Append(entries, shardlog.State{Term: term, Commit: 2}))
		return must.Get((&Reader{Log: log}).Sign(2))
	}
	first := sign(2, 1000, "rows")
	if first != sign(2, 1000, "") {
		t.Error("pruning changes the signature")
	}
	if first == sign(2, 1001, "rows") || first == sign(3, 1000, "rows") {
		t.Error("another history has the same signature")
	}
}
