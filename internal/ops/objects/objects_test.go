package objects

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/s3test"
)

func TestFolder(t *testing.T) {
	checkStore(t, must.Get(Open(filepath.Join(t.TempDir(), "new", "backup"))))
}

func TestS3(t *testing.T) {
	s3test.Start(t)
	checkStore(t, must.Get(Open("s3://backups/a/b/")))
	checkStore(t, must.Get(Open("s3://backups")))
}

func checkStore(t *testing.T, store Store) {
	t.Helper()
	ctx := t.Context()
	if _, _, err := store.Get(ctx, "m"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gave %v", err)
	}
	first := must.Get(store.Swap(ctx, "m", "", []byte("1")))
	second := must.Get(store.Swap(ctx, "m", first, []byte("2")))
	for _, stale := range []string{"", first} {
		if _, err := store.Swap(ctx, "m", stale, []byte("3")); !errors.Is(err, ErrChanged) {
			t.Errorf("the tag %q gave %v", stale, err)
		}
	}
	if data, tag, err := store.Get(ctx, "m"); string(data) != "2" || tag != second || err != nil {
		t.Errorf("got %s with the tag %s, not %s: %v", data, tag, second, err)
	}
	for _, name := range []string{"f/1/a-1", "f/1/a-2", "f/1/a-3/x", "f/1/b"} {
		must.Succeed(t, store.Put(ctx, name, []byte(name)))
	}
	must.Succeed(t, errors.Join(store.Delete(ctx, "f/1/a-1"), store.Delete(ctx, "f/1/a-1")))
	if names := fmt.Sprint(must.Get(store.List(ctx, "f/1/a-")), must.Get(store.List(ctx, "g/a"))); names != "[f/1/a-2] []" {
		t.Errorf("listed %s", names)
	}
}
