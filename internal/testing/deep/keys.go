package main

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/tools/load/traffic"
)

// A keyHasher finds the hashes under which a group stores the load generator's keys. The group's key must be one field.
type keyHasher struct {
	*event.Hasher
	group *feature.Group

	builder       event.Builder
	event         event.Event
	text, encoded []byte
}

func (h *keyHasher) hash(kind traffic.Kind, rank uint64) (event.Hash, error) {
	h.text = kind.AppendKey(h.text[:0], rank)
	h.builder.SetIdentifier(h.group.By[0], h.Identifier(h.text))
	h.encoded = h.builder.Append(h.encoded[:0], h.Hasher, event.Head{Version: h.group.Since})
	if err := h.event.Decode(h.encoded); err != nil {
		return event.Hash{}, err
	}
	return h.group.Key(&h.event), nil
}
