// Package copying has a replica that lacks much of the log copy a peer's files, which is far quicker than counting their entries.
//
// The borrower asks a peer for a loan: a list of its files, as a crash would leave them. It fetches those that it lacks,
// checks them, and keeps them in a folder of their own. The lender's files change meanwhile, so the borrower asks for new loans,
// until it has all of a recent one. It then opens its files again with those, and follows the log from there.
// Nothing that it has gathered counts until then, so any fault costs only the files under way. journal/rebuilding-by-copy.md has more.
//
// A replica that lacks only the entries of a damaged file gets those alone, in mender.go.
package copying

import (
	"bytes"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/buffers"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/storage/shardlog"
)

// A Message passes between a Borrower and a Lender, or between Menders.
type Message interface {
	message.Message
	isOfCopying()
}

// A message's second byte is one of these. Each then has the number that the borrower chose for the loan, or an entry's index.
const (
	askKind = iota + 1
	offerKind
	refusalKind
	wantKind
	chunkKind
	complaintKind
	returnKind
	wantEntryKind
	givenEntryKind
)

type head struct{ number uint64 }

func (head) isOfCopying() {}

func (h head) append(dst []byte, kind uint64, values ...uint64) []byte {
	return codec.AppendUvarints(message.Append(dst, message.CopyingKind, kind, h.number), values...)
}

// An ask is for a new loan, in place of any other. It says where the borrower's log ends.
type ask struct {
	head
	last, lastTerm uint64
}

func (m ask) Append(dst []byte) []byte { return m.append(dst, askKind, m.last, m.lastTerm) }

type offer struct {
	head
	*files.Copy
}

func (m offer) Append(dst []byte) []byte { return m.Copy.Append(m.append(dst, offerKind)) }

// A refusal says that there is no such loan, or that one of its files has gone.
type refusal struct {
	head
	why reason
}

type reason uint64

const (
	outdated reason = iota // a new loan would do
	needless               // the borrower lacks little
	unable
)

func (m refusal) Append(dst []byte) []byte { return m.append(dst, refusalKind, uint64(m.why)) }

// A part is a range of one of a loan's files.
type part struct {
	file         int
	offset, size int64
}

func readPart(r *codec.Reader) part {
	return part{int(uint32(r.Uvarint())), int64(r.Uvarint() % (1 << 62)), int64(min(r.Uvarint(), chunkSize))}
}

type want struct {
	head
	part
}

func (m want) Append(dst []byte) []byte {
	return m.append(dst, wantKind, uint64(m.file), uint64(m.offset), uint64(m.size))
}

// A chunk owns its data, which is from package buffers.
type chunk struct {
	head
	part
	data []byte
}

func (m chunk) Release() { buffers.Put(m.data) }

func (m chunk) Append(dst []byte) []byte {
	return append(m.append(dst, chunkKind, uint64(m.file), uint64(m.offset), uint64(m.size)), m.data...)
}

// A complaint says that a file has arrived with a wrong checksum.
type complaint struct {
	head
	file int
}

func (m complaint) Append(dst []byte) []byte { return m.append(dst, complaintKind, uint64(m.file)) }

// returned ends a loan.
type returned struct{ head }

func (m returned) Append(dst []byte) []byte { return m.append(dst, returnKind) }

type wantEntry struct{ head }

func (m wantEntry) Append(dst []byte) []byte { return m.append(dst, wantEntryKind) }

// A givenEntry comes from a replica that knows of so many tombstones.
type givenEntry struct {
	head
	tombstones uint64
	shardlog.Entry
}

func (m givenEntry) Append(dst []byte) []byte {
	return append(m.append(dst, givenEntryKind, m.tombstones, m.Term, uint64(m.Type)), m.Data...)
}

// Decode reads what follows message.CopyingKind.
func Decode(r *codec.Reader) Message {
	switch kind, h := r.Uvarint(), (head{r.Uvarint()}); kind {
	case askKind:
		return ask{h, r.Uvarint(), r.Uvarint()}
	case offerKind:
		return offer{h, files.ReadCopy(r)}
	case refusalKind:
		return refusal{h, reason(r.Uvarint())}
	case wantKind:
		return want{h, readPart(r)}
	case chunkKind:
		m := chunk{head: h, part: readPart(r)}
		m.data = buffers.Get(int(m.size))[:m.size]
		copy(m.data, r.Take(int(m.size)))
		return m
	case complaintKind:
		return complaint{h, int(uint32(r.Uvarint()))}
	case returnKind:
		return returned{h}
	case wantEntryKind:
		return wantEntry{h}
	case givenEntryKind:
		return givenEntry{h, r.Uvarint(), shardlog.Entry{Index: h.number, Term: r.Uvarint(), Type: uint8(r.Uvarint()), Data: bytes.Clone(r.Rest())}}
	}
	r.Fail()
	return returned{}
}
