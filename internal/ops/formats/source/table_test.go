package source

import "testing"

func TestFieldsWhoseNamesFoldAlikeKeepTheirColumns(t *testing.T) {
	columns, err := Options{Fields: []string{"Card", "card"}}.columns([]string{"fields.card", "fields.Card", "id", "type", "time"})
	if err != nil || columns[0].Role != 1 || columns[1].Role != 0 {
		t.Errorf("got %+v, %v", columns, err)
	}
}
