package jsonbody

import (
	"encoding/json"

	"example.com/velocity/internal/coordinator/intake"
)

// An Option is a key that a body may have beside its fields. Into points to a string, an int, a bool or a map of strings that decodes itself, which null leaves alone.
type Option struct {
	Key  string
	Into any
}

// Fields reads a body that has fields as a read does, and some options.
func (d *Decoder) Fields(body []byte, options ...Option) ([]intake.Field, error) {
	keys, targets := []string{"fields"}, map[string]any{}
	for _, option := range options {
		keys, targets[option.Key] = append(keys, option.Key), option.Into
	}
	d.reset()
	err := d.decode(body, keys, func(key string) error {
		if key == "fields" {
			return d.member(key)
		}
		raw, err := d.value()
		if err == nil && json.Unmarshal([]byte(raw), targets[key]) != nil {
			return intake.Errorf(intake.InvalidRequest, key, "%s takes %s", key, kindOf(targets[key]))
		}
		return err
	})
	return d.event.Fields, err
}

func kindOf(target any) string {
	switch target.(type) {
	case *bool:
		return "true or false"
	case json.Unmarshaler:
		return "an object of strings, with each name once"
	case *int:
		return "a whole number"
	}
	return "a string"
}
