package replica

import (
	"bytes"
	"testing"

	"example.com/velocity/internal/replica/compare"
	"example.com/velocity/internal/replica/message"
)

// sampleMessages has one of each kind, with a different value in each field.
var sampleMessages = [][]byte{
	{message.RaftKind, 8, 3},
	message.Append(nil, message.BeatKind, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 0, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23,
		1, 24, 25, 0, 27, 28, 29, 30, 31, 32, 33, 0, 0, 0, 37, 38, 0),
	append(message.Append(nil, message.PushKind, 2, 1), "rows"...),
	append(message.Append(nil, message.ProposalKind), "entry"...),
	append(message.Append(nil, message.OfferKind, 4, 5, 6, 3), "rows"...),
	append(message.Append(nil, message.RebaseKind, 1, 2, 3, 4, 0), "{}"...),
	message.Append(nil, message.DivergedKind, 1, 1),
	message.Append(nil, message.BallotKind, 2, 3, 4, 1, 5, 6),
	message.Append(nil, message.GrantKind, 2, 3, 1, 0),
	message.Append(nil, message.RolloutKind, 2, 3, 4, 5, 0, 1),
	message.Append(nil, message.DigestKind, 1, 2, 1),
	compare.Voucher{Through: 1, Step: 2, Log: 3, ExactThrough: 4}.Append(nil),
	message.Append(nil, message.DeliveredKind, 1, 2),
	message.Append(nil, message.SearchedKind, 1),
	message.Append(nil, message.SearchedKind, 1, 2),
	message.Append(nil, message.CopyingKind, 1, 2, 3, 4),
	append(message.Append(nil, message.CopyingKind, 5, 2, 3, 4, 5), "bytes"...),
}

func TestEveryKindOfMessageDecodesToWhatWasSent(t *testing.T) {
	for _, sent := range sampleMessages {
		if m, err := DecodeMessage(sent); err != nil || !bytes.Equal(m.Append(nil), sent) {
			t.Errorf("%v became %+v, %v", sent, m, err)
		}
	}
	if m, err := DecodeMessage([]byte{255}); err == nil {
		t.Errorf("an unknown kind became %+v", m)
	}
}

func FuzzMessage(f *testing.F) {
	for _, m := range sampleMessages {
		f.Add(m)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := DecodeMessage(data)
		if err != nil {
			return
		}
		encoded := m.Append(nil)
		if again, err := DecodeMessage(encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) {
			t.Fatalf("%+v became %+v, %v", m, again, err)
		}
	})
}
