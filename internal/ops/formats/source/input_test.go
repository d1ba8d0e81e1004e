package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestASpoolKeepsNothingReadableOnDisk(t *testing.T) {
	folder, card := t.TempDir(), []byte("4242424242424242")
	t.Setenv("TMPDIR", folder)
	s, err := newSpool()
	if err != nil {
		t.Fatal(err)
	}
	defer s.file.Close()
	if _, err := s.Write(card); err != nil {
		t.Fatal(err)
	}
	onDisk, _ := io.ReadAll(io.NewSectionReader(s.file, 0, 100))
	readBack, _ := io.ReadAll(s.reader())
	if left, _ := os.ReadDir(folder); len(left) > 0 || bytes.Equal(onDisk, card) || !bytes.Equal(readBack, card) {
		t.Errorf("the folder has %v, the file %q, and it reads as %q", left, onDisk, readBack)
	}
}

func TestAPipeIsNotReadAgainOnceItsSpoolHasFailed(t *testing.T) {
	t.Parallel()
	pipe, writer, err := os.Pipe()
	must.Succeed(t, err)
	defer pipe.Close()
	go func() {
		defer writer.Close()
		_, _ = writer.WriteString(strings.Repeat(jsonRow, batchRows)) // it fails once the test has ended
	}()
	in := &Input{Path: fmt.Sprint("/dev/fd/", pipe.Fd())}
	looked := must.Get(in.Look(Options{}))
	disk := in.seen.file
	defer disk.Close()
	defer in.held.Close()
	in.seen.file = must.Get(os.Open(os.DevNull)) // which can't be written to
	defer in.seen.file.Close()
	if _, err := looked.Next(); !errors.As(err, &ReadError{}) {
		t.Errorf("the look got %v", err)
	}
	in.seen.file = disk
	if _, err := in.Open(Options{}); err == nil || !strings.Contains(err.Error(), "$TMPDIR") {
		t.Errorf("the next reading got %v", err)
	}
}

func TestStandardInputThatIsAFileIsReadAgainFromWhereItStood(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte("{}\n{ }\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	defer func(was *os.File) { os.Stdin = was }(os.Stdin)
	os.Stdin = file
	_, _ = file.Seek(3, io.SeekStart)
	in := &Input{Path: Stdin}
	for _, open := range []func(Options) (*File, error){in.Look, in.Open} {
		f, err := open(Options{})
		if err != nil {
			t.Fatal(err)
		}
		if batch, err := f.Next(); err != nil || batch.Size != 1 || string(batch.Rows()[0].JSON) != "{ }" {
			t.Errorf("got %+v, %v", batch, err)
		}
		f.Close()
	}
}
