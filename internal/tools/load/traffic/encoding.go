package traffic

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
)

// Append appends a request, for another process of the same program.
func (r *Request) Append(dst []byte) []byte {
	for _, number := range [...]uint64{r.Namespace, r.ID, uint64(r.Time)} {
		dst = binary.LittleEndian.AppendUint64(dst, number)
	}
	for _, value := range r.Values {
		dst = binary.LittleEndian.AppendUint64(dst, value)
	}
	dst = codec.AppendBool(append(dst, byte(r.Type), byte(r.Class)), r.Revised)
	return codec.AppendUvarints(dst, uint64(r.Present), uint64(r.Tracked), uint64(r.Unique))
}

// ReadRequest is the inverse of Append, for a request that a Generator made.
func (s *Schema) ReadRequest(r *Request, in *codec.Reader) {
	r.Namespace, r.ID, r.Time = in.Uint64(), in.Uint64(), int64(in.Uint64())
	for f := range r.Values {
		r.Values[f] = in.Uint64()
	}
	r.Type, r.Class, r.Revised = Type(in.Byte())%TypeCount, Class(in.Byte()), in.Bool()
	r.Present, r.Tracked, r.Unique = FieldSet(in.Uvarint()), FieldSet(in.Uvarint()), FieldSet(in.Uvarint())
	r.extras = &s.extras[r.Type%firstTypes]
}
