package export

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"os"
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

const (
	copiesInMemory = 3 << 20 // about 130 MB
	spillFiles     = 64
)

// A deduper passes each distinct copy on once, in bounded memory. It remembers the first copies that it sees and
// passes those on at once. Once that memory is full, unknown copies wait in temporary files, split by a hash so that
// equal ones share a file, and finish treats each file the same way.
type deduper struct {
	limit int
	emit  func(*event.Event) error
	// earliest has it pass on the copy with the earliest stamp, so that those it remembers wait too, in held.
	earliest bool
	held     *spill
	seen     map[copyDigest]int64 // with the earliest arrival
	seed     maphash.Seed         // splits the files, anew at each level
	spills   [spillFiles]*spill
	scratch  []byte
}

func newDeduper(limit int, emit func(*event.Event) error) *deduper {
	return &deduper{limit: limit, emit: emit, seen: map[copyDigest]int64{}, seed: maphash.MakeSeed()}
}

// A copyDigest stands for a copy's row: its id, its time and type, and the fields that erasures have left it.
// A carried copy may share all of those with its original, whose id it has only as a hash. Neither stands for the other.
type copyDigest [16]byte

func (d *deduper) identify(e *event.Event) copyDigest {
	d.scratch = append(e.Copy.ID().Append(d.scratch[:0]), byte(len(e.CarriedAs())))
	d.scratch = append(codec.AppendBytes(d.scratch, e.Tags()), e.Content()...)
	sum := sha256.Sum256(d.scratch)
	return copyDigest(sum[:])
}

func (d *deduper) add(e *event.Event) error {
	id := d.identify(e)
	arrived := arrivalOf(e)
	switch first, seen := d.seen[id]; {
	case seen && (!d.earliest || first <= arrived):
		return nil
	case !seen && len(d.seen) >= d.limit:
		return spillTo(&d.spills[maphash.Comparable(d.seed, id)%spillFiles], e)
	}
	d.seen[id] = arrived
	if d.earliest {
		return spillTo(&d.held, e)
	}
	return d.emit(e)
}

func arrivalOf(e *event.Event) int64 {
	stamp, _ := e.Stamp()
	return stamp.Arrived
}

func isImported(e *event.Event) bool {
	stamp, _ := e.Stamp()
	return stamp.Imported
}

// spillTo makes the file if it is the first event for it.
func spillTo(s **spill, e *event.Event) (err error) {
	if *s == nil {
		if *s, err = newSpill(); err != nil {
			return err
		}
	}
	return (*s).add(e)
}

func (d *deduper) emitHeld() error {
	held := d.held
	d.held = nil
	if held == nil {
		return nil
	}
	defer closeSpills([]*spill{held})
	return held.each(func(e *event.Event) error {
		if d.seen[d.identify(e)] != arrivalOf(e) {
			return nil
		}
		return d.emit(e)
	})
}

// finish passes on the copies that wait, and forgets all.
func (d *deduper) finish() error {
	if err := d.emitHeld(); err != nil {
		return err
	}
	waiting := d.spills
	defer closeSpills(waiting[:])
	d.spills, d.seed = [spillFiles]*spill{}, maphash.MakeSeed()
	clear(d.seen)
	for _, s := range waiting {
		if s == nil {
			continue
		}
		if err := s.each(d.add); err != nil {
			return err
		}
		if err := d.finish(); err != nil {
			return err
		}
	}
	return nil
}

// discard frees the temporary files of an export that failed.
func (d *deduper) discard() { closeSpills(append(d.spills[:], d.held)) }

// A spill is a temporary file of events. It has no name, so it goes with the process.
type spill struct {
	file   *os.File
	writer *bufio.Writer
}

func newSpill() (*spill, error) {
	file, err := os.CreateTemp("", "velocity-export-")
	if err != nil {
		return nil, err
	}
	return &spill{file, bufio.NewWriterSize(file, 64<<10)}, os.Remove(file.Name())
}

func (s *spill) add(e *event.Event) error {
	_, err := s.writer.Write(codec.AppendBytes(s.writer.AvailableBuffer(), e.Bytes()))
	return err
}

func (s *spill) each(visit func(*event.Event) error) error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	if _, err := s.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	var e event.Event
	var encoded []byte
	for r := bufio.NewReaderSize(s.file, 64<<10); ; {
		size, err := binary.ReadUvarint(r)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		encoded = slices.Grow(encoded[:0], int(size))[:size]
		if _, err := io.ReadFull(r, encoded); err != nil {
			return err
		}
		if err := e.Decode(encoded); err != nil {
			return err
		}
		if err := visit(&e); err != nil {
			return err
		}
	}
}

func closeSpills(spills []*spill) {
	for _, s := range spills {
		if s != nil {
			_ = s.file.Close() // nothing in it is needed any more
		}
	}
}
