package cluster

import "slices"

// mostTopics bounds the map, in which each takes about 40 bytes.
const mostTopics = 4096

// A Topic tells the Kafka topic that a group has read from a later one of the same name. Both members are checksums.
type Topic struct {
	Reader uint32 `json:"reader"` // of the brokers, the group and the topic's name
	ID     uint32 `json:"id"`
}

// Topics are in the order in which they were noted.
type Topics []Topic

// IDFor returns the id that a reader has noted, or zero.
func (ts Topics) IDFor(reader uint32) uint32 {
	for _, t := range ts {
		if t.Reader == reader {
			return t.ID
		}
	}
	return 0
}

// Full reports that some ids may have been dropped for others.
func (ts Topics) Full() bool { return len(ts) == mostTopics }

// Beyond returns those whose readers have no id in others.
func (ts Topics) Beyond(others Topics) Topics {
	return slices.DeleteFunc(slices.Clone(ts), func(t Topic) bool { return others.IDFor(t.Reader) != 0 })
}

// With returns a copy that has some more, in the place of their readers' former ones, or else of the oldest if it is full.
func (ts Topics) With(more Topics) Topics {
	ts = slices.Clone(ts)
	for _, topic := range more {
		if ts.IDFor(topic.Reader) != topic.ID {
			ts = append(slices.DeleteFunc(ts, func(t Topic) bool { return t.Reader == topic.Reader }), topic)
			ts = ts[max(0, len(ts)-mostTopics):]
		}
	}
	return ts
}
