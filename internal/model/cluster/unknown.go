package cluster

import (
	"encoding/json"
	"reflect"
	"strings"
)

// During an upgrade, a node of the earlier release may save the map, send it on, or make the next one from it. It keeps the members
// that it doesn't know. That covers the map's own members: those of a node, a shard or the definitions wait for Map.Active.

// knownMembers is a Map without its JSON methods.
type knownMembers Map

// UnmarshalJSON implements json.Unmarshaler.
func (m *Map) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*knownMembers)(m)); err != nil {
		return err
	}
	if m.FirstShards == 0 {
		m.adoptEarlierRelease()
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	if err := m.adoptListedTombstones(members); err != nil {
		return err
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Map]()) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		delete(members, name)
	}
	m.unknown = nil
	if len(members) > 0 {
		m.unknown = members
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (m *Map) MarshalJSON() ([]byte, error) {
	known, err := json.Marshal((*knownMembers)(m))
	if err != nil || m.unknown == nil {
		return known, err
	}
	unknown, err := json.Marshal(m.unknown)
	if err != nil {
		return nil, err
	}
	known[len(known)-1] = ',' // joins the two objects
	return append(known, unknown[1:]...), nil
}
