package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/testing/must"
)

// someFiles is a store that can only be read.
type someFiles struct {
	objects.Store
	files map[string][]byte
}

func (s someFiles) URL() string { return "somewhere" }

func (s someFiles) Get(_ context.Context, name string) ([]byte, string, error) {
	if data, found := s.files[name]; found {
		return data, "", nil
	}
	return nil, "", fs.ErrNotExist
}

func manifestIn(t *testing.T, stored []byte) (manifest, error) {
	m, _, err := readManifest(t.Context(), someFiles{files: map[string][]byte{manifestName: stored}})
	return m, err
}

// releasedBackups returns the folders of some that earlier releases wrote.
func releasedBackups(f *testing.F) []string {
	f.Helper()
	dirs := must.Get(filepath.Glob("../../testing/compat/testdata/*/*/backup"))
	if len(dirs) == 0 {
		f.Fatal("they have moved")
	}
	return dirs
}

func FuzzADamagedManifestIsRefusedOrSaysTheSame(f *testing.F) {
	var sound [][]byte
	for i, dir := range releasedBackups(f) {
		sound = append(sound, must.Get(os.ReadFile(filepath.Join(dir, manifestName))))
		f.Add(uint8(i), uint16(11+40*i), uint8(1), []byte("3"))
	}
	f.Fuzz(func(t *testing.T, which uint8, at uint16, cut uint8, inserted []byte) {
		stored := sound[int(which)%len(sound)]
		from := int(at) % len(stored)
		damaged := slices.Concat(stored[:from], inserted, stored[min(from+int(cut), len(stored)):])
		if got, err := manifestIn(t, damaged); err == nil && !reflect.DeepEqual(got, must.Get(manifestIn(t, stored))) {
			t.Errorf("it says %+v", got)
		}
	})
}

// replaceNth replaces one of the values in decoded JSON, counting down to it.
func replaceNth(value any, n *int, with json.RawMessage) any {
	if *n--; *n == -1 {
		return with
	}
	switch value := value.(type) {
	case []any:
		for i := range value {
			value[i] = replaceNth(value[i], n, with)
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			value[name] = replaceNth(value[name], n, with)
		}
	}
	return value
}

// valuesOf returns a manifest's JSON by the path of each value, so that an empty list or map is the same as none.
func valuesOf(m manifest) map[string]any {
	values := map[string]any{}
	var add func(path string, value any)
	add = func(path string, value any) {
		switch value := value.(type) {
		case nil:
		case []any:
			for i := range value {
				add(fmt.Sprint(path, "/", i), value[i])
			}
		case map[string]any:
			for name := range value {
				add(path+"/"+name, value[name])
			}
		default:
			values[path] = value
		}
	}
	add("", decodeAny(must.Get(json.Marshal(m))))
	return values
}

func decodeAny(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // it is sound
	return value
}

// The hash is right here, as if the writer had made the mistake. A writer that reads such a manifest passes it on to its next round.
func FuzzAManifestWithAnOddValueIsRefusedOrPassedOn(f *testing.F) {
	var sound []envelope
	for i, dir := range releasedBackups(f) {
		sound = append(sound, envelope{})
		must.Succeed(f, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, manifestName))), &sound[i]))
		f.Add(uint8(i), uint16(7*i), uint8(i), int64(-1))
	}
	f.Fuzz(func(t *testing.T, which uint8, place uint16, form uint8, number int64) {
		forms := []string{"#", `"#"`, "[#]", `{"#": #}`, "null", "[null]", "[{}]", "{}", "[]", `""`, "true"}
		odd := strings.ReplaceAll(forms[int(form)%len(forms)], "#", fmt.Sprint(number))
		stored := sound[int(which)%len(sound)]
		whole, past := decodeAny(stored.Backup), -1
		replaceNth(whole, &past, nil) // which only counts them
		stored.Backup = must.Get(json.Marshal(replaceNth(whole, new(int(place)%(-1-past)), json.RawMessage(odd))))
		stored.SHA256 = hashOf(stored.Backup)
		m, err := manifestIn(t, must.Get(json.Marshal(stored)))
		if err != nil {
			return
		}
		if again, err := manifestIn(t, m.encode()); err != nil || !reflect.DeepEqual(valuesOf(again), valuesOf(m)) {
			t.Errorf("%s is read back as %s, with %v", m.encode(), again.encode(), err)
		}
		if defs, err := m.definitions(); err == nil && !defs.Matches(defs) {
			t.Errorf("no cluster can have the features %s", defs.File())
		}
	})
}

func FuzzAPartIsRefusedOrGivesEventsThatTheClusterTakes(f *testing.F) {
	for _, dir := range releasedBackups(f) {
		store := must.Get(objects.Open(dir))
		m, _, err := readManifest(f.Context(), store)
		must.Succeed(f, err)
		head, records := cutHead(must.Get(m.Parts[0].read(f.Context(), store)))
		f.Add(head, codec.AppendBytes(codec.AppendBytes(nil, records.Bytes()), records.Bytes()))
	}
	defs, hasher := featurefile.Reference(), event.NewHasher([]byte("secret"))
	f.Fuzz(func(t *testing.T, head, records []byte) {
		packed := packer.EncodeAll(append(codec.AppendBytes(nil, head), records...), nil)
		o := Options{Store: someFiles{files: map[string][]byte{"part": packed}}, Log: slog.New(slog.DiscardHandler)}
		view := current.View{Map: &cluster.Map{ID: "standby", Features: defs, Active: version.Newest().Cluster}}
		l := &loader{pass: &pass{Restore: &Restore{Options: o, Hasher: hasher, command: &command{Options: o}}, view: view, wanted: defs}}
		_ = l.translatePart(t.Context(), file{Name: "part", SHA256: hashOf(packed)}, func(got translated) error { // it may refuse the rest
			var e event.Event
			err := e.Decode(got.encoded)
			stamp, _ := e.Stamp()
			if err != nil || e.Time != got.time || stamp.Origin != got.origin || int(e.Type) >= len(defs.Types) || e.Present()>>len(defs.Fields) != 0 {
				t.Errorf("it gives %+v from %+v, and %v", e, stamp.Origin, err)
			}
			return nil
		})
	})
}
