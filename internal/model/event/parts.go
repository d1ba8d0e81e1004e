package event

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
)

// A Form is what many events have in common.
type Form struct {
	Identifiers, Integers, Labels FieldMask
	Version                       uint32
	Type                          uint8
	Stamped                       bool // it has a stamp that holds a time
	Live, Imported                bool
	Origin                        Origin
}

// Parts are an encoded event taken apart, so that like parts of many can be stored together.
type Parts struct {
	Form    Form
	IDHash  Hash
	Call    uint64 // the variant and the sender, as they are encoded
	Time    int64
	Arrived int64 // if the form is Stamped
	// The values of each type of field, as they are encoded.
	Identifiers, Integers, Labels []byte
	ID                            []byte
}

// Split points p at the event's parts.
func (e *Event) Split(p *Parts) {
	stamp, stamped := e.Stamp()
	p.Form = Form{e.Identifiers, e.Integers, e.Labels, e.Version, e.Type, stamped && !stamp.isBare(), stamp.Live, stamp.Imported, stamp.Origin}
	p.Arrived = stamp.Arrived
	p.IDHash, p.Call, p.Time, p.ID = e.Copy.ID(), binary.LittleEndian.Uint64(e.raw[variantAt:]), e.Time, e.ID()
	p.Identifiers, p.Integers, p.Labels = e.raw[e.identifiersAt:e.integersAt], e.raw[e.integersAt:e.labelsAt], e.raw[e.labelsAt:e.idAt]
}

// Join appends the event that Split took apart.
func (p *Parts) Join(dst []byte) []byte {
	f := &p.Form
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(p.IDHash.Append(dst), p.Call), uint64(f.Version))
	dst = appendHead(dst, p.Time, f.Type, f.Identifiers, f.Integers, f.Labels)
	dst = codec.AppendBytes(append(append(append(dst, p.Identifiers...), p.Integers...), p.Labels...), p.ID)
	switch {
	case f.Stamped:
		return Stamp{p.Arrived, f.Origin, f.Live, f.Imported}.Append(dst, p.Time)
	case f.Imported:
		return Stamp{Imported: true}.Append(dst, p.Time)
	}
	return dst
}
