package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/rpc"
)

// listSize is how many files of one level make a list of the next. It keeps the manifest short, however many parts there are.
const listSize = 64

// A file is a part, some tombstones, or a list of files.
type file struct {
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
	Level  int    `json:"level,omitempty"`  // zero unless it is a list
	Round  int64  `json:"round"`            // that added it, or the last that is in it
	Due    int64  `json:"due_ms,omitempty"` // the least Latest of a list's parts. Release 0.6 wrote none
	span
}

// A span sums up some events.
type span struct {
	Events   int64 `json:"events,omitempty"`
	Earliest int64 `json:"earliest_ms,omitempty"`
	Latest   int64 `json:"latest_ms,omitempty"`
	// Origins has one for each life and backup that they come from, with its latest round. A cluster that has those needn't read the events.
	Origins []event.Origin `json:"origins,omitempty"`
	// Regained says that some are the cluster's own, which it has restored from a backup.
	Regained bool `json:"regained,omitempty"`
}

func (s *span) add(events, earliest, latest int64) {
	if s.Events == 0 {
		s.Earliest, s.Latest = earliest, latest
	}
	if events > 0 {
		s.Events, s.Earliest, s.Latest = s.Events+events, min(s.Earliest, earliest), max(s.Latest, latest)
	}
}

func (s *span) addOrigin(o event.Origin) {
	for i := range s.Origins {
		if known := &s.Origins[i]; known.Incarnation == o.Incarnation && known.Backup == o.Backup {
			known.Round = max(known.Round, o.Round)
			return
		}
	}
	s.Origins = append(s.Origins, o)
}

func (s *span) join(other span) {
	s.add(other.Events, other.Earliest, other.Latest)
	s.Regained = s.Regained || other.Regained
	for _, o := range other.Origins {
		s.addOrigin(o)
	}
}

func spanOf(files []file) (all span) {
	for _, f := range files {
		all.join(f.span)
	}
	return all
}

// They fail only for a bad option.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(transfers))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(transfers), zstd.WithDecoderMaxMemory(8*partBytes))
)

// A room holds a part. They are reused, since fresh memory cost a sixth of the command's CPU time.
type room [partBytes + partBytes/16]byte

var rooms = sync.Pool{New: func() any { return new(room) }}

func reuse(buffer []byte) {
	if cap(buffer) == len(room{}) {
		rooms.Put((*room)(buffer[:cap(buffer)]))
	}
}

// transfers is how many files are read or written at once.
const transfers = 8

// read returns a file's content, once its hash has been checked.
func (f file) read(ctx context.Context, store objects.Store) ([]byte, error) {
	data, _, err := store.Get(ctx, f.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, rpc.Damage(missingError{f})
	case err != nil:
		return nil, err
	case hashOf(data) != f.SHA256:
		return nil, rpc.Damage(fmt.Errorf("the backup's %s is cut short or altered", f.Name))
	}
	return unpacker.DecodeAll(data, nil)
}

func (f file) readList(ctx context.Context, store objects.Store) (files []file, _ error) {
	data, err := f.read(ctx, store)
	if err == nil {
		err = json.Unmarshal(data, &files)
	}
	return files, err
}

// prefixOf starts the names of a round's files.
func prefixOf(serial uint64) string {
	return fmt.Sprintf("files/%06d/%04d-", serial/10_000, serial%10_000)
}

// An edit writes one round's files, and notes them in its manifest.
type edit struct {
	manifest
	store objects.Store
	mu    sync.Mutex // for Added and Parts, while parts are written
}

func (e *edit) write(ctx context.Context, content []byte) (file, error) {
	data := packer.EncodeAll(content, rooms.Get().(*room)[:0])
	f := file{Name: prefixOf(e.Serial) + rand.Text(), SHA256: hashOf(data), Round: e.Round}
	e.mu.Lock()
	e.Added = append(e.Added, f.Name)
	e.mu.Unlock()
	err := e.store.Put(ctx, f.Name, data)
	if err == nil { // or else a request may still be reading it
		reuse(data)
	}
	return f, err
}

func (e *edit) writeList(ctx context.Context, files []file, level int) (file, error) {
	content, _ := json.Marshal(files) // names and numbers always encode
	list, err := e.write(ctx, content)
	list.Level, list.Round, list.span = level, files[len(files)-1].Round, spanOf(files)
	list.Due = slices.MinFunc(files, func(a, b file) int { return cmp.Compare(a.due(), b.due()) }).due()
	return list, err
}

// fold makes lists of files that are in order of their rounds, and so of falling levels.
func (e *edit) fold(ctx context.Context, files []file) (folded []file, _ error) {
	for _, f := range files {
		folded = append(folded, f)
		for first := len(folded) - listSize; first >= 0 && folded[first].Level == folded[len(folded)-1].Level; first = len(folded) - listSize {
			list, err := e.writeList(ctx, folded[first:], folded[first].Level+1)
			if err != nil {
				return nil, err
			}
			folded = append(folded[:first], list)
		}
	}
	return folded, nil
}

type missingError struct{ file }

func (e missingError) Error() string { return "the backup lacks " + e.Name }

// isLost reports that the file is still missing once the manifest has been found, so that no mount was only away.
func (e missingError) isLost(ctx context.Context, store objects.Store) bool {
	if _, _, err := store.Get(ctx, manifestName); err != nil {
		return false
	}
	_, _, err := store.Get(ctx, e.Name)
	return errors.Is(err, fs.ErrNotExist)
}
