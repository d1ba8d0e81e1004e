package feature

import "fmt"

// A FieldType says how a field's value is cleaned and stored.
type FieldType string

// The field types. All but Integer and Label are identifiers, and are stored hashed.
const (
	Key     FieldType = "key"
	Email   FieldType = "email"
	IP      FieldType = "ip"
	Network FieldType = "network" // always derived from an IP field
	Integer FieldType = "integer"
	Label   FieldType = "label"
)

// A Field is one declared field. Its number is its position in Set.Fields.
type Field struct {
	Name string    `json:"name"`
	Type FieldType `json:"type"`
	// From names the field that this one is derived from on intake. A derived field is never sent.
	From   string `json:"from,omitempty"`
	V4Bits int    `json:"v4_bits,omitempty"`
	V6Bits int    `json:"v6_bits,omitempty"`
	// Prefix is how many characters a Key or a Label takes of another. Domain marks a Key that is an Email's domain.
	Prefix int  `json:"prefix,omitempty"`
	Domain bool `json:"domain,omitempty"`
	// Revision marks the one Integer that numbers an event's revisions.
	Revision bool `json:"revision,omitempty"`
}

// IsDerived reports that the field is worked out from another.
func (f Field) IsDerived() bool { return f.From != "" }

// IsDerivedFromHash reports a derived field that an exported event can't be given later, since its source is hashed there.
func (f Field) IsDerivedFromHash() bool { return f.IsDerived() && f.Type != Label }

// Kind spells the field's type as a feature file does.
func (f Field) Kind() string {
	switch {
	case f.Type == Network:
		return fmt.Sprintf("{network: %s, v4_bits: %d, v6_bits: %d}", f.From, f.V4Bits, f.V6Bits)
	case f.Prefix != 0:
		return fmt.Sprintf("{prefix: %s, length: %d}", f.From, f.Prefix)
	case f.Domain:
		return fmt.Sprintf("{domain: %s}", f.From)
	case f.Revision:
		return RevisionKind
	}
	return string(f.Type)
}
