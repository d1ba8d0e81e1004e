package grpcapi

import (
	"slices"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/velocity/client"
	"example.com/velocity/internal/model/feature"
)

type requestKind uint8

const (
	noRequest requestKind = iota
	recordRequest
	countsRequest
)

// A request is a RecordRequest, a CountsRequest, or a StreamRequest with either. The generated code would allocate a map, and
// every string. Here strings are part of the message, and UTF-8 isn't checked, so a spoiled value can't fail its whole event.
type request struct {
	kind      requestKind
	tag       uint64
	id, typ   string
	timeMS    int64
	hasTime   bool
	fields    []client.Field
	features  []string
	windows   []client.Window
	strict    bool
	timeoutMS uint32
	malformed bool

	event client.Event
	query client.Query
}

var requests = sync.Pool{New: func() any { return new(request) }}

// decodeRequest reads the message of a unary call, or with noRequest that of a stream. The result is to be released.
func decodeRequest(kind requestKind, message []byte) *request {
	r := requests.Get().(*request)
	r.become(kind)
	if kind == noRequest {
		r.decodeStreamRequest(message)
	} else {
		r.decode(message)
	}
	return r
}

func (r *request) release() {
	r.tag, r.malformed = 0, false
	requests.Put(r)
}

func (r *request) become(kind requestKind) {
	*r = request{kind: kind, tag: r.tag, malformed: r.malformed, fields: r.fields[:0], features: r.features[:0], windows: r.windows[:0]}
}

// A member is one field of a message, by its number and wire type.
type member struct {
	key    uint64
	number uint64
	bytes  []byte
}

func (m *member) text() string { return unsafe.String(unsafe.SliceData(m.bytes), len(m.bytes)) }

// The members, from velocity.proto.
const (
	varint, sized = uint64(protowire.VarintType), uint64(protowire.BytesType)

	streamTag, streamRecord, streamCounts = 1<<3 | varint, 2<<3 | sized, 3<<3 | sized

	recordID, recordType, recordTime, recordFields = 1<<3 | sized, 2<<3 | sized, 3<<3 | varint, 4<<3 | sized
	recordStrict, recordTimeout, recordFeatures    = 5<<3 | varint, 6<<3 | varint, 7<<3 | sized

	countsFields, countsFeatures, countsStrict, countsTimeout = 1<<3 | sized, 2<<3 | sized, 3<<3 | varint, 4<<3 | varint

	recordWindows, countsWindows = 8<<3 | sized, 5<<3 | sized

	entryKey, entryValue = 1<<3 | sized, 2<<3 | sized

	windowName, windowFeature                        = 1<<3 | sized, 2<<3 | sized
	windowFrom, windowFromAgo, windowTo, windowToAgo = 3<<3 | varint, 4<<3 | varint, 5<<3 | varint, 6<<3 | varint
)

// next takes a member off the front of a message, and reports false at its end or at a fault.
func (r *request) next(message *[]byte, m *member) bool {
	if len(*message) == 0 {
		return false
	}
	number, wireType, size := protowire.ConsumeTag(*message)
	if size >= 0 {
		*message, m.key = (*message)[size:], protowire.EncodeTag(number, wireType)
		switch wireType {
		case protowire.VarintType:
			m.number, size = protowire.ConsumeVarint(*message)
		case protowire.BytesType:
			m.bytes, size = protowire.ConsumeBytes(*message)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, *message)
		}
	}
	if size < 0 {
		r.malformed = true
		return false
	}
	*message = (*message)[size:]
	return true
}

func (r *request) decodeStreamRequest(message []byte) {
	var m member
	for r.next(&message, &m) {
		kind := countsRequest
		switch m.key {
		case streamTag:
			r.tag = m.number
		case streamRecord:
			kind = recordRequest
			fallthrough
		case streamCounts:
			if kind != r.kind {
				r.become(kind)
			}
			r.decode(m.bytes)
		}
	}
}

func (r *request) decode(message []byte) {
	var m member
	for r.next(&message, &m) {
		if r.kind == recordRequest {
			r.takeRecordMember(&m)
		} else {
			r.takeCountsMember(&m)
		}
	}
}

func (r *request) takeRecordMember(m *member) {
	switch m.key {
	case recordID:
		r.id = m.text()
	case recordType:
		r.typ = m.text()
	case recordTime:
		r.timeMS, r.hasTime = int64(m.number), true
	case recordFields:
		r.addField(m.bytes)
	case recordWindows:
		r.addWindow(m.bytes)
	case recordStrict:
		r.strict = m.number != 0
	case recordTimeout:
		r.timeoutMS = uint32(m.number)
	case recordFeatures:
		r.features = append(r.features, m.text())
	}
}

func (r *request) takeCountsMember(m *member) {
	switch m.key {
	case countsFields:
		r.addField(m.bytes)
	case countsFeatures:
		r.features = append(r.features, m.text())
	case countsWindows:
		r.addWindow(m.bytes)
	case countsStrict:
		r.strict = m.number != 0
	case countsTimeout:
		r.timeoutMS = uint32(m.number)
	}
}

func (r *request) addWindow(message []byte) {
	var m member
	var w client.Window
	for r.next(&message, &m) {
		at, ago := client.Bound{Kind: feature.AtTime, Millis: int64(m.number)}, client.Bound{Kind: feature.BeforeAsOf, Millis: int64(m.number)}
		switch m.key {
		case windowName:
			w.Name = m.text()
		case windowFeature:
			w.Feature = m.text()
		case windowFrom:
			w.From = at
		case windowFromAgo:
			w.From = ago
		case windowTo:
			w.To = at
		case windowToAgo:
			w.To = ago
		}
	}
	r.windows = append(r.windows, w)
}

// mostFields is more than a feature file can declare. It bounds the search for a repeated name.
const mostFields = 256

// addField takes an entry of a map, in which the last of a name counts.
func (r *request) addField(entry []byte) {
	var m member
	var name, value string
	for r.next(&entry, &m) {
		switch m.key {
		case entryKey:
			name = m.text()
		case entryValue:
			value = m.text()
		}
	}
	earlier := slices.IndexFunc(r.fields[:min(len(r.fields), mostFields)], func(f client.Field) bool { return f.Name() == name })
	if earlier < 0 {
		r.fields = append(r.fields, client.Text(name, value))
	} else {
		r.fields[earlier] = client.Text(name, value)
	}
}
