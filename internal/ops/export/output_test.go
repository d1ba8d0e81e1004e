package export

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"

	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// fullOnce fails the one write that would go past its room.
type fullOnce struct{ room int }

func (f *fullOnce) Write(p []byte) (int, error) {
	room := f.room
	if f.room -= len(p); room >= 0 && f.room < 0 {
		return room, syscall.ENOSPC
	}
	return len(p), nil
}

func TestAWriteThatFailsOnceFailsTheExport(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	store(t, c, "a", "b", "c")
	for _, format := range []Format{JSONLines, Parquet} {
		export := func(out io.Writer) error {
			_, err := Events(t.Context(), out, Options{Client: c.Client, Format: format})
			return err
		}
		var whole bytes.Buffer
		must.Succeed(t, export(&whole))
		for _, room := range []int{0, whole.Len() / 4, whole.Len() / 2} {
			if err := export(&fullOnce{room}); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("%s, with room for %d bytes of %d: got %v", format, room, whole.Len(), err)
			}
		}
	}
}
