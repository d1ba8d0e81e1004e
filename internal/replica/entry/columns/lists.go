package columns

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
)

// A shape is the parts of a row that take few values.
type shape struct {
	form    event.Form
	groups  event.GroupMask
	flags   event.RowFlags
	idForm  idForm
	hasCall bool
}

// What a stored shape's rows may have.
const withCall, withStamp, withOrigin, withLiveStamp, withImportedStamp = 1, 2, 4, 8, 16

func (s *shape) hash() uint64 {
	f := &s.form
	return uint64(f.Identifiers^f.Integers^f.Labels)<<20 ^ uint64(s.groups)<<8 ^ uint64(f.Type)<<4 ^ uint64(s.flags)<<2 ^ uint64(s.idForm) ^ uint64(f.Version)<<40 ^
		uint64(f.Origin.Round)<<28
}

func (s *shape) append(dst []byte) []byte {
	f := &s.form
	dst = codec.AppendUvarints(dst, uint64(f.Identifiers), uint64(f.Integers), uint64(f.Labels), uint64(f.Version))
	dst = binary.AppendUvarint(append(dst, f.Type), uint64(s.groups))
	restored := f.Origin != event.Origin{}
	with := entry.Flag(s.hasCall)*withCall | entry.Flag(f.Stamped)*withStamp | entry.Flag(restored)*withOrigin | entry.Flag(f.Live)*withLiveStamp |
		entry.Flag(f.Imported)*withImportedStamp
	dst = append(dst, byte(s.flags), byte(s.idForm), byte(with))
	if restored {
		return f.Origin.Append(dst)
	}
	return dst
}

func readShape(r *codec.Reader) shape {
	form := event.Form{
		Identifiers: event.FieldMask(r.Uvarint()), Integers: event.FieldMask(r.Uvarint()), Labels: event.FieldMask(r.Uvarint()),
		Version: uint32(r.Uvarint()), Type: r.Byte(),
	}
	s, with := shape{form: form, groups: event.GroupMask(r.Uvarint()), flags: event.RowFlags(r.Byte()), idForm: idForm(r.Byte())}, r.Byte()
	s.hasCall, s.form.Stamped, s.form.Live = with&withCall != 0, with&withStamp != 0, with&withLiveStamp != 0
	s.form.Imported = with&withImportedStamp != 0
	if with&withOrigin != 0 {
		s.form.Origin = event.ReadOrigin(r)
	}
	return s
}

// A source is what one coordinator's frames have in common.
type source struct {
	coordinator uint64
	definitions uint32
	delivered   bool
}

func (s source) append(dst []byte) []byte {
	return codec.AppendBool(binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, s.coordinator), uint64(s.definitions)), s.delivered)
}

func readSource(r *codec.Reader) source { return source{r.Uint64(), uint32(r.Uvarint()), r.Bool()} }

const listSlotBits = 10

// A list numbers the values that a block has, from 1. One whose slot another has taken is listed again, which only costs bytes.
type list[T any] struct {
	values []T
	slots  [1 << listSlotBits]uint32
}

func (l *list[T]) reset() {
	clear(l.values)
	clear(l.slots[:])
	l.values = l.values[:0]
}

// probes is how many slots a value may be in.
const probes = 4

// number returns a value's number, or adds it and returns 0.
func (l *list[T]) number(value T, hash uint64, equal func(*T) bool) uint64 {
	var slot *uint32
	for i := range uint64(probes) {
		slot = &l.slots[(hash*0x9e3779b97f4a7c15>>(64-listSlotBits)+i)%uint64(len(l.slots))]
		if *slot == 0 {
			break
		}
		if equal(&l.values[*slot-1]) {
			return uint64(*slot)
		}
	}
	l.values = append(l.values, value)
	*slot = uint32(len(l.values))
	return 0
}

// lookUp reads a number from a column, and returns that member of a list. After a 0, it reads the member from members.
func lookUp[T any](values *[]T, column, members *codec.Reader, read func(*codec.Reader) T) *T {
	number := column.Uvarint()
	if number > uint64(len(*values)) {
		column.Fail()
		number = 0
	}
	if number == 0 {
		*values = append(*values, read(members))
		number = uint64(len(*values))
	}
	return &(*values)[number-1]
}
