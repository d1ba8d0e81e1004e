package replica

import (
	"fmt"
	"strings"
	"testing"
)

const storedState = `{"format":3,"index":9,"cluster":"c","seats":[{"holder":7,"voter":7,"incarnation":4,"drained_at":3}],"incarnations":4,` +
	`"map_version":2,"resumes_from":0,"document":{"version":1},"document_version":1,"delivery":{"owed":9,"through":5,"lagging":[{"shard":1,"through":2}]},` +
	`"backfill":{"fence":1,"end":8},"tombstones":{"list":"AQID","index":6}}`

func TestThePartsKeepTheStoredStateAsItWas(t *testing.T) {
	s, err := decodeState([]byte(storedState))
	want := strings.Replace(storedState, `"format":3`, fmt.Sprint(`"format":`, stateFormat), 1)
	if got := string(s.encode(s.Index)); err != nil || got != want {
		t.Errorf("it became %s, %v", got, err)
	}
}

func FuzzState(f *testing.F) {
	f.Add([]byte(storedState))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := decodeState(data); err == nil {
			if _, err := decodeState(s.encode(s.Index)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAStateWithoutAListOfResumesSaysNothingOfEarlierOnes(t *testing.T) {
	if s, err := decodeState([]byte(`{"format":6,"index":9}`)); err != nil || s.ResumesFrom != 9 {
		t.Errorf("it lists them from %d, %v", s.ResumesFrom, err)
	}
}
