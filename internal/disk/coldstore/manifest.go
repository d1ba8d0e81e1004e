package coldstore

import (
	"errors"
	"fmt"
	"path/filepath"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/vfs"
)

const (
	manifestName  = "manifest"
	segmentSuffix = ".seg"

	// The last byte of a magic is the version of the format.
	manifestMagic = "VCMF\x02"
	segmentMagic  = "VCSG\x02"

	maxFileSize = 1 << 50
)

// ErrOutdated says that a store is in an earlier format, which this build doesn't read.
var ErrOutdated = errors.New("the cold store has an earlier format")

func segmentPath(dir string, id uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%012d%s", id, segmentSuffix))
}

// checkFormat consumes a magic. Its bytes have passed a checksum, so another version is no damage.
func checkFormat(r *codec.Reader, magic, path string) error {
	name, version := magic[:len(magic)-1], magic[len(magic)-1]
	if string(r.Take(len(name))) != name {
		return vfs.Damaged(path, "another kind of file")
	}
	if got := r.Byte(); got < version {
		return fmt.Errorf("%s: %w", path, ErrOutdated)
	} else if got > version {
		return fmt.Errorf("%s has format version %d, and this build reads version %d", path, got, version)
	}
	return nil
}

// A manifest is the durable state of a store.
type manifest struct {
	segments []*segment // newest first
	meta     []byte
}

func (m manifest) encode() []byte {
	data := codec.AppendBytes([]byte(manifestMagic), m.meta)
	for _, s := range m.segments {
		data = codec.AppendUvarints(data, s.id, uint64(s.footer.offset), uint64(s.footer.size))
	}
	return data
}

// decodeManifest returns segments that are yet to be opened.
func decodeManifest(data []byte, dir string) (manifest, error) {
	path := filepath.Join(dir, manifestName)
	r := codec.NewReader(data)
	if err := checkFormat(&r, manifestMagic, path); err != nil {
		return manifest{}, err
	}
	m := manifest{meta: append([]byte(nil), r.Bytes()...)}
	for r.Len() > 0 {
		id, offset, size := r.Uvarint(), r.Uvarint(), r.Uvarint()
		if max(offset, size) > maxFileSize {
			r.Fail()
		}
		m.segments = append(m.segments, &segment{id: id, path: segmentPath(dir, id), footer: extent{int64(offset), int(size)}})
	}
	if r.Err() != nil {
		return manifest{}, vfs.Damaged(path, "malformed")
	}
	return m, nil
}
