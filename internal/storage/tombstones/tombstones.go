// Package tombstones stores a sequence of tombstones, so that adding to it writes little more than what is added.
// Full pages go into a file. Its owner saves a small Head, which has the rest, and by which the file is checked.
package tombstones

import (
	"errors"
	"io/fs"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/vfs"
)

// A Head is what the file lacks of a sequence.
type Head struct {
	Filed event.Place         `json:"filed,omitzero"`
	Rest  event.TombstoneList `json:"list"`
}

// Filed returns the part of a sequence that goes into the file.
func Filed(s event.Sequence) event.Sequence { return s.First(s.Len() - s.Len()%event.PageTombstones) }

// HeadOf returns a sequence's head.
func HeadOf(s event.Sequence) Head {
	filed := Filed(s)
	return Head{filed.Place(), s.List(filed.Len(), s.Len())}
}

// A File is used by one job at a time. Its methods block.
type File struct {
	FS   vfs.FS
	Path string

	saved event.Sequence // what it is known to begin with
}

// Load returns the sequence that has a head. If the file doesn't have the rest of it, the error is vfs.ErrDamaged.
func (f *File) Load(head Head) (event.Sequence, error) {
	var list event.TombstoneList
	if head.Filed.Count > 0 {
		err := vfs.With(f.FS, f.Path, func(file vfs.File) (err error) {
			list, err = vfs.ReadAll(file)
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return event.Sequence{}, err
		}
		list = list.First(head.Filed.Count)
	}
	filed := event.Sequence{}.With(list)
	if filed.Place() != head.Filed {
		return event.Sequence{}, vfs.Damaged(f.Path, "it doesn't begin with the %d tombstones that were saved", head.Filed.Count)
	}
	f.saved = filed
	return filed.With(head.Rest), nil
}

// Save must come before a sequence's head is saved. If the sequence goes on from the last one, earlier heads stay good.
func (f *File) Save(s event.Sequence) (err error) {
	filed, from := Filed(s), 0
	write := func(file vfs.File) error {
		_, err := file.WriteAt(filed.List(from, filed.Len()), int64(from)*event.TombstoneSize)
		return err
	}
	switch {
	case f.saved.Reaches(filed.Place()):
		return nil
	case f.saved.Len() > 0 && filed.Reaches(f.saved.Place()):
		from = f.saved.Len()
		err = vfs.With(f.FS, f.Path, func(file vfs.File) error {
			if err := write(file); err != nil {
				return err
			}
			return file.Sync()
		})
	default:
		err = vfs.Publish(f.FS, f.Path, write)
	}
	f.saved = filed
	if err != nil { // the next attempt replaces the file
		f.saved = event.Sequence{}
	}
	return err
}
