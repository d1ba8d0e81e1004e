package entry

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/storage/shardlog"
)

// A Signature tells an entry from one that has its number in another history, as after every replica went back to a snapshot.
// Terms repeat there too, so it goes back to an entry with a log time. It outlasts pruning and erasures.
type Signature struct {
	From uint64 `json:"from"` // the first entry that it covers, or zero for none
	Sum  uint64 `json:"sum,string"`
}

const mostSigned = 16

// Sign returns the Signature of a committed entry, or a zero one if the log has let go of what it would cover. It blocks.
func (l *Reader) Sign(index uint64) (signed Signature, _ error) {
	sum, logTime := xxhash.New(), int64(0)
	for at := index; at > 0 && index-at < mostSigned && logTime == 0; at-- {
		if at < l.Log.First() {
			return Signature{}, nil
		}
		err := l.Log.Read([]uint64{at}, func(stored shardlog.Entry) error {
			logTime = TimeOf(stored)
			_, _ = sum.Write(binary.AppendVarint(binary.AppendUvarint(nil, stored.Term), logTime))
			if !HasRows(stored.Data) {
				_, _ = sum.Write(stored.Data)
			}
			signed = Signature{at, sum.Sum64()}
			return nil
		})
		if err != nil {
			return Signature{}, err
		}
	}
	return signed, nil
}
