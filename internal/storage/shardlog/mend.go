package shardlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// A FileError is damage in a full file, which Mend can repair with entries from elsewhere.
type FileError struct {
	error
	file file
}

func (d FileError) Unwrap() error { return d.error }

// InSameFile compares two.
func (d FileError) InSameFile(other FileError) bool { return d.file.id() == other.file.id() }

// Size returns the file's, which is about the room that mending it takes.
func (d FileError) Size() int64 { return d.file.size }

// Gaps returns the entries of a damaged file that can't be read, or false if there are more than so many. It blocks.
// There are none if the log has replaced the file since.
func (a *Archive) Gaps(d FileError, most int, pace func()) (gaps []uint64, few bool, _ error) {
	v := a.log.view.Load()
	if !v.lists(&d.file) {
		return nil, true, nil
	}
	end := v.end(v.position(d.file.number))
	s := scanner{log: a.log, fs: a.log.options.Scheduled(host.Stream), next: d.file.first, paceBlocks: pace, visit: func(Entry) error { return nil }}
	for s.next < end && len(gaps) <= most {
		err := s.run(end - 1)
		if errors.Is(err, vfs.ErrDamaged) { // a read of several pieces may have failed for a later one
			index := s.next
			err = s.run(index) // a Read could take the file's index from the cache, which Mend doesn't
			s.next = index + 1
		}
		switch {
		case errors.Is(err, vfs.ErrDamaged):
			gaps = append(gaps, s.next-1)
		case overtaken(err):
			return nil, true, nil
		case err != nil:
			return nil, false, err
		}
	}
	return gaps, len(gaps) <= most, nil
}

// Had reports that the file's checksums show the entries for its Gaps to be just those that it had. It blocks.
// They don't if the entries have been edited, or the checksums are lost too.
func (a *Archive) Had(d FileError, entries []Entry, pace func()) bool {
	same := true
	s := scanner{log: a.log, fs: a.log.options.Scheduled(host.Stream), paceBlocks: pace, visit: func(Entry) error { return errEdited }}
	s.takeBlock = func(m mark, end uint64, data []byte) bool {
		var encoded []byte
		for ; len(entries) > 0 && entries[0].Index < end; entries = entries[1:] {
			encoded = appendEntry(encoded, entries[0])
		}
		same = same && s.file.id() == d.file.id() && (encoded == nil || m.held(encoded, data, a.log.options.Codec))
		return true
	}
	if len(entries) == 0 {
		return true
	}
	s.next = entries[0].Index
	return s.run(entries[len(entries)-1].Index) == nil && same
}

// held compares encoded entries with the checksum of a piece, or with that in a block's damaged data.
func (m mark) held(encoded, data []byte, c Codec) bool {
	if m.piece {
		return vfs.Checksum(0, compress(nil, encoded)) == m.checksum ||
			c != nil && vfs.Checksum(0, new(columnPacker).piece(nil, encoded, c)) == m.checksum
	}
	r := codec.NewReader(data)
	r.Take(frame.HeaderSize)
	return r.Byte() == kindColumns && r.Uvarint() == m.first && r.Uint32() == vfs.Checksum(0, encoded)
}

// AwaitsCommit reports that a damaged file has uncommitted entries. Those may yet be replaced, so Mend leaves it alone.
func (a *Archive) AwaitsCommit(d FileError) bool { return a.log.view.Load().endsUncommitted(&d.file) }

func (v *view) endsUncommitted(f *file) bool {
	return v.lists(f) && v.end(v.position(f.number)) > v.state.Commit+1
}

// Mend writes a damaged file again, with some entries, in order, in the place of its Gaps. It blocks.
// It reports false if it must be called again, as while another file is being replaced.
func (a *Archive) Mend(d FileError, entries []Entry, pace func()) (done bool, _ error) {
	err := a.alone(func() error {
		v := a.log.view.Load()
		done = !v.lists(&d.file)
		if done {
			return nil
		}
		for _, e := range entries {
			if term, _ := v.term(e.Index); term != e.Term {
				return fmt.Errorf("%w: entry %d is of term %d, not %d", ErrRefused, e.Index, term, e.Term)
			}
		}
		if v.endsUncommitted(&d.file) {
			return nil
		}
		a.patch.Store(&entries)
		defer a.patch.Store(nil)
		err := a.dropPruned(nil, pace) // it may have the name that the new file needs
		if err == nil {
			done, err = a.writeAgain(v, v.position(d.file.number), unedited, pace)
		}
		return err
	})
	return done, err
}

// takePatch visits the next entry if a Mend has it. Otherwise it returns how far the files can be read before one that does.
func (s *scanner) takePatch(to uint64) (taken bool, readTo uint64, _ error) {
	patch := s.log.Archive.patch.Load()
	if patch == nil {
		return false, to, nil
	}
	i, found := slices.BinarySearchFunc(*patch, s.next, func(e Entry, index uint64) int { return cmp.Compare(e.Index, index) })
	switch {
	case i == len(*patch) || s.ahead:
		return false, to, nil
	case !found:
		return false, min(to, (*patch)[i].Index-1), nil
	}
	s.advance()
	if !bytes.Contains((*patch)[i].Data, s.sought) {
		return true, to, nil
	}
	return true, to, s.visit((*patch)[i])
}
