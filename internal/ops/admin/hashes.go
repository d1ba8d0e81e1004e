package admin

import (
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

const hashesKey = "hashes"

// Hashes name identifiers as top and exports print them, by field name.
type Hashes map[string]string

// UnmarshalJSON refuses a repeated name. With encoding/json, an erasure would take only the last of its hashes.
func (h *Hashes) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*map[string]string)(h))
}

// A hashedField is one entry of Hashes that has been checked.
type hashedField struct {
	feature.Field
	number uint8
	hash   event.Hash
}

// readHashes returns the hashes in the order of their fields' names. No field may also be among those that have a value.
func readHashes(defs *feature.Set, hashes Hashes, values []intake.Field) (fields []hashedField, _ error) {
	for _, name := range slices.Sorted(maps.Keys(hashes)) {
		number, declared := defs.FieldNumber(name)
		hash, err := event.ParseHash(hashes[name])
		switch {
		case !declared:
			return nil, intake.Errorf(intake.UnknownField, name, "field %q is not declared in the feature file", intake.Clip(name))
		case defs.Fields[number].Type == feature.Integer || defs.Fields[number].Type == feature.Label:
			return nil, intake.Errorf(intake.InvalidRequest, name, "field %q is no identifier, so it has no hash; give its value", name)
		case slices.ContainsFunc(values, func(f intake.Field) bool { return f.Name() == name }):
			return nil, intake.Errorf(intake.InvalidRequest, name, "field %q is given both by its value and by its hash", name)
		case err != nil:
			return nil, intake.Errorf(intake.InvalidRequest, name, "field %q: %v", name, err)
		}
		fields = append(fields, hashedField{defs.Fields[number], number, hash})
	}
	return fields, nil
}

// encodeMixedKey is encodeKey for a key of which some identifiers are hashed already.
func (h *handler) encodeMixedKey(defs *feature.Set, values []intake.Field, hashes Hashes) (hashedKey, error) {
	key, err := h.encodeKey(defs, values...)
	if err != nil {
		return key, err
	}
	fields, err := readHashes(defs, hashes, values)
	if err != nil {
		return key, err
	}
	b := key.builder(key.Present())
	for _, f := range fields {
		b.SetIdentifier(f.number, f.hash)
	}
	err = key.Decode(b.Append(nil, h.Hasher, event.Head{Version: defs.Version}))
	return key, err
}

// checkErasable refuses a hash whose erasure would take something else than its value's does.
func (f hashedField) checkErasable(defs *feature.Set, everyField bool, now int64) error {
	switch {
	case f.IsDerived():
		return intake.Errorf(intake.InvalidRequest, f.Name, "field %q is derived from %q, and can't be erased by itself", f.Name, f.From)
	case everyField:
		return intake.Errorf(intake.InvalidRequest, f.Name, "a hash can't be erased from every field, since other fields may spell its value otherwise; "+
			"give the value, or name each field")
	case f.Type != feature.IP && defs.Respelled > now-defs.Retention():
		return intake.Errorf(intake.InvalidRequest, f.Name, "the log may have events of a release that hashed some values of %q otherwise, "+
			"and a hash wouldn't erase those; give the value", f.Name)
	}
	return nil
}
