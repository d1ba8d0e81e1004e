package shardlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/keyindex"
	"example.com/velocity/internal/storage/vfs"
)

const manifestName = "MANIFEST"

var formatVersion = uint64(version.Newest().ShardLog)

const (
	versionWithSegments = 4
	versionWithColumns  = 5
)

func (v *view) version() uint64 {
	if v.columns {
		return versionWithColumns
	}
	return versionWithSegments
}

var errVersion = errors.New("written in a format that this version doesn't read")

func (l *Log) path(name string) string { return filepath.Join(l.dir, name) }

// commit stores a view in the manifest and publishes it.
func (l *Log) commit(v view) error {
	v.survey()
	if err := vfs.WriteAtomic(l.fs, l.path(manifestName), encodeManifest(&v)); err != nil {
		return err
	}
	l.view.Store(&v)
	return nil
}

func encodeManifest(v *view) []byte {
	buf := appendState(codec.AppendUvarints(nil, v.version(), v.seq, v.last), v.state)
	buf = binary.AppendUvarint(buf, uint64(len(v.terms)))
	for _, run := range v.terms {
		buf = codec.AppendUvarints(buf, run.first, run.term)
	}
	buf = binary.AppendUvarint(buf, uint64(len(v.full)))
	for i := range len(v.full) + 1 {
		f := v.file(i)
		buf = binary.LittleEndian.AppendUint64(buf, f.salt)
		buf = codec.AppendUvarints(buf, f.number, f.first, uint64(f.size), uint64(f.indexOffset))
		buf = codec.AppendBool(binary.AppendUvarint(binary.AppendVarint(buf, f.time), f.rewritings()), f.loose)
		buf = codec.AppendBool(buf, f.segment)
		if f.segment {
			buf = codec.AppendUvarints(buf, uint64(f.keysOffset), uint64(f.keyPages), uint64(f.prunedAtAge))
		}
		if f.segment && v.columns {
			buf = codec.AppendUvarints(buf, uint64(f.parts), uint64(f.partsSize))
		}
	}
	return buf
}

// decodeManifest returns a view that lacks the active file's marks.
func decodeManifest(data []byte) (v view, version uint64, _ error) {
	r := codec.NewReader(data)
	if version = r.Uvarint(); version < 1 || version > formatVersion {
		return view{}, version, fmt.Errorf("%w (%d)", errVersion, version)
	}
	v = view{seq: r.Uvarint(), last: r.Uvarint(), state: readState(&r), columns: version >= versionWithColumns}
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
	v.survey()
	return v, version, nil
}

func readFile(r *codec.Reader, version uint64) file {
	f := file{
		salt: r.Uint64(), number: r.Uvarint(), first: r.Uvarint(), size: int64(r.Uvarint()), indexOffset: int64(r.Uvarint()),
		time: r.Varint(),
	}
	if rewritings := r.Uvarint(); rewritings > 0 {
		f.sealed, f.revision = true, rewritings-1
	}
	if version == 1 {
		f.loose = !f.sealed
	} else {
		f.loose = r.Bool()
	}
	f.segment = version >= versionWithSegments && r.Bool()
	if f.segment {
		f.keysOffset, f.keyPages, f.prunedAtAge = int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
	}
	if f.segment && version >= versionWithColumns {
		f.parts, f.partsSize = int(r.Uvarint()), int64(r.Uvarint())
	}
	return f
}

// rewritings counts the times that a file was sealed, packed or rewritten.
func (f *file) rewritings() uint64 {
	if !f.sealed {
		return 0
	}
	return f.revision + 1
}

func (f *file) consistent() bool {
	return 0 <= f.parts && f.parts <= mostParts && (f.parts == 0) == (f.partsSize == 0) &&
		0 <= f.partsSize && f.partsSize <= f.keysOffset && f.keysOffset <= f.indexOffset && f.indexOffset <= f.size &&
		0 <= f.keyPages && f.keyPages <= (f.indexOffset-f.keysOffset)/keyindex.PageSize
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
		if f := v.file(i); f.first > v.end(i) || !f.consistent() {
			return false
		}
	}
	return true
}
