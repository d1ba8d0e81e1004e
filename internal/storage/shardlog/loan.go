package shardlog

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// A Loan lists the files that hold a log's committed entries, and has its state at the last of them. With a copy of those files,
// another replica's log can Adopt it. The files never change, but the log may replace them meanwhile.
type Loan struct{ view }

// Lend ends the active file, and returns all that is committed.
func (l *Log) Lend() (*Loan, error) {
	loan := new(Loan)
	err := l.change(func(v view) (err error) {
		if v.active.size > 0 {
			err = l.roll(v)
		}
		loan.view = *l.view.Load()
		return err
	})
	if commit := loan.state.Commit; commit < loan.last {
		loan.cut(commit + 1)
		loan.last = commit
	}
	loan.full = slices.DeleteFunc(slices.Clone(loan.full), func(f file) bool { return f.first > loan.last })
	loan.survey()
	return loan, err
}

// Encode is the inverse of DecodeLoan.
func (n *Loan) Encode() []byte { return encodeManifest(&n.view) }

// DecodeLoan returns what Encode was called on.
func DecodeLoan(data []byte) (*Loan, error) {
	v, _, err := decodeManifest(data)
	return &Loan{v}, err
}

// State returns the lender's.
func (n *Loan) State() State { return n.state }

// Term is that of Log.
func (n *Loan) Term(index uint64) (uint64, bool) { return n.term(index) }

// Extends reports whether the loan has more entries than a log that ends in some entry, and no others.
func (n *Loan) Extends(last, lastTerm uint64) bool {
	term, known := n.term(last)
	return last < n.last && (!known || term == lastTerm)
}

// Files returns them oldest first.
func (n *Loan) Files() []vfs.Listed {
	listed := make([]vfs.Listed, len(n.full))
	for i := range n.full {
		listed[i] = n.full[i].listed()
	}
	return listed
}

// listed is the file's id as other packages know it.
func (f *file) listed() vfs.Listed { return vfs.Listed{Name: f.name(), ID: f.salt, Size: f.size} }

// Segments returns how many of the Files there are up to the last segment. The others will soon be replaced.
func (n *Loan) Segments() int { return n.packed }

// Through returns a file system in which the lender's path of one of the Files opens all of it, also if it is in parts.
func (n *Loan) Through(files vfs.FS, i int) vfs.FS { return joining{files, &n.full[i]} }

type joining struct {
	vfs.FS
	lent *file
}

func (j joining) Open(path string) (vfs.File, error) {
	if dir, name := filepath.Split(path); name == j.lent.name() {
		return openFile(j.FS, dir, j.lent, name)
	}
	return j.FS.Open(path)
}

// copied returns what a copy of a file is, which has no parts.
func (f *file) copied() file {
	whole := *f
	whole.parts, whole.partsSize = 0, 0
	return whole
}

// Check reads one of the Files, or a copy of it, and returns vfs.ErrDamaged unless all its entries are intact. It blocks.
func (n *Loan) Check(files vfs.FS, path string, i int, c Codec, pace func()) error {
	v := view{last: n.end(i) - 1, full: []file{n.full[i].copied()}, active: file{number: n.full[i].number + 1, first: n.end(i)}}
	l := &Log{dir: filepath.Dir(path), options: Options{Codec: c}}
	l.view.Store(&v)
	s := scanner{
		log: l, fs: renamed{n.Through(files, i), path}, next: v.first(), paceBlocks: pace,
		sought: []byte("nothing, so that no block is unpacked"), visit: func(Entry) error { return nil },
	}
	return s.run(v.last)
}

// renamed opens one file, whatever is asked for.
type renamed struct {
	vfs.FS
	path string
}

func (r renamed) Open(string) (vfs.File, error) { return r.FS.Open(r.path) }

// Lists reports whether the log still has a file of a loan.
func (l *Log) Lists(lent vfs.Listed) bool {
	return slices.ContainsFunc(l.view.Load().full, func(f file) bool { return f.listed() == lent })
}

// FileSize is that of the Options.
func (l *Log) FileSize() int64 { return l.options.FileSize }

// SizeAfter returns about the bytes of the entries after an index.
func (l *Log) SizeAfter(index uint64) int64 {
	v := l.view.Load()
	return v.active.size + sizeOf(v.full[v.locate(index+1):])
}

// Adopt replaces all the log's entries by a loan's, which must extend them, in one atomic, durable step.
// It takes over a durable copy of each of the Files. Of its state, the log keeps what is the replica's own.
func (l *Log) Adopt(n *Loan, copies []string) error {
	var obsolete []file
	err := l.change(func(v view) error {
		if lastTerm, _ := v.term(v.last); !n.Extends(v.last, lastTerm) {
			return fmt.Errorf("%w: the copy doesn't go on from entry %d", ErrRefused, v.last)
		}
		obsolete = append([]file{v.active}, v.full...)
		v.seq, v.last, v.terms, v.full = v.seq+1, n.last, n.terms, slices.Clone(n.full)
		v.columns = v.columns || n.columns
		v.state.Commit, v.state.Time, v.state.Meta = n.last, n.state.Time, n.state.Meta
		if term, _ := n.term(n.last); term > v.state.Term {
			v.state.Term, v.state.Vote = term, 0
		}
		var err error
		for i := range v.full {
			v.active.number++
			v.full[i] = v.full[i].copied()
			v.full[i].number = v.active.number
			err = errors.Join(err, l.plain.Rename(copies[i], l.path(v.full[i].name())))
		}
		if err != nil {
			return err
		}
		return l.startFile(v)
	})
	if err != nil {
		return err
	}
	return l.remove(host.Urgent, func() {}, obsolete...)
}
