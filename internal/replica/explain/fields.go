package explain

import (
	"encoding/json"
	"fmt"
)

// Fields are an event's, by name, as an export has them: an int64 for an integer, and a string for a label or an identifier's hash.
type Fields map[string]any

// UnmarshalJSON keeps integers exact, which encoding/json would round to a float64.
func (f *Fields) UnmarshalJSON(data []byte) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	*f = Fields{}
	for name, raw := range members {
		var text string
		var number int64
		switch {
		case json.Unmarshal(raw, &text) == nil:
			(*f)[name] = text
		case json.Unmarshal(raw, &number) == nil:
			(*f)[name] = number
		default:
			return fmt.Errorf("field %q is neither a string nor an integer", name)
		}
	}
	return nil
}
