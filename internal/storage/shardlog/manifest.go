package shardlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/vfs"
)

const (
	manifestName  = "MANIFEST"
	formatVersion = 3
)

var errVersion = errors.New("written in a format that this version doesn't read")

func (l *Log) path(name string) string { return filepath.Join(l.dir, name) }

// commit stores a view in the manifest and publishes it.
func (l *Log) commit(v view) error {
	v.findLoose()
	if err := vfs.WriteAtomic(l.fs, l.path(manifestName), encodeManifest(&v)); err != nil {
		return err
	}
	l.view.Store(&v)
	return nil
}

func encodeManifest(v *view) []byte {
	buf := appendState(codec.AppendUvarints(nil, formatVersion, v.seq, v.last), v.state)
	buf = binary.AppendUvarint(buf, uint64(len(v.terms)))
	for _, run := range v.terms {
		buf = codec.AppendUvarints(buf, run.first, run.term)
	}
	buf = binary.AppendUvarint(buf, uint64(len(v.full)))
	for i := range len(v.full) + 1 {
		f := v.file(i)
		buf = binary.LittleEndian.AppendUint64(buf, f.salt)
		buf = codec.AppendUvarints(buf, f.number, f.first, uint64(f.size), uint64(f.indexOffset))
		buf = codec.AppendBool(binary.AppendUvarint(binary.AppendVarint(buf, f.time), f.packings()), f.loose)
	}
	return buf
}

// decodeManifest returns a view that lacks the active file's marks.
func decodeManifest(data []byte) (v view, version uint64, _ error) {
	r := codec.NewReader(data)
	if version = r.Uvarint(); version < 1 || version > formatVersion {
		return view{}, version, fmt.Errorf("%w (%d)", errVersion, version)
	}
	v = view{seq: r.Uvarint(), last: r.Uvarint(), state: readState(&r)}
	for range r.Count() {
		v.terms = append(v.terms, termRun{first: r.Uvarint(), term: r.Uvarint()})
	}
	for n := r.Count(); n > 0 && r.Len() > 0; n-- {
		v.full = append(v.full, readFile(&r, version))
	}
	v.active = readFile(&r, version)
	if r.Err() != nil || r.Len() > 0 || !v.consistent() {
		return view{}, version, codec.ErrMalformed
	}
	v.findLoose()
	return v, version, nil
}

func readFile(r *codec.Reader, version uint64) file {
	f := file{
		salt: r.Uint64(), number: r.Uvarint(), first: r.Uvarint(), size: int64(r.Uvarint()), indexOffset: int64(r.Uvarint()),
		time: r.Varint(),
	}
	if packings := r.Uvarint(); packings > 0 {
		f.sealed, f.revision = true, packings-1
	}
	if version == 1 {
		f.loose = !f.sealed
	} else {
		f.loose = r.Bool()
	}
	return f
}

// packings counts the times that a file was sealed or rewritten.
func (f *file) packings() uint64 {
	if !f.sealed {
		return 0
	}
	return f.revision + 1
}

// consistent checks what the searches over a view rely on.
func (v *view) consistent() bool {
	if len(v.terms) == 0 || v.terms[0].first >= v.first() {
		return false
	}
	for i := 1; i < len(v.terms); i++ {
		if v.terms[i].first <= v.terms[i-1].first {
			return false
		}
	}
	for i := range len(v.full) + 1 {
		if f := v.file(i); f.first > v.end(i) || f.indexOffset < 0 || f.indexOffset > f.size {
			return false
		}
	}
	return true
}
