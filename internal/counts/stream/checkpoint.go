package stream

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/disk/vfs"
)

const (
	formatVersion = 2
	keysPerStep   = 2048
)

// A Checkpoint says which part of the log a saved generation covers.
type Checkpoint struct {
	After    uint64 // the batch view's position, where the generation starts
	Position uint64 // the last log entry consumed
	Horizon  int64  // the moment before which windows have expired
	Digest   uint64 // of the inline generation at Position, whose numbering the file uses
}

// Save replaces the file at path with the generation's buckets and its position, in one atomic step.
// It blocks, and calls pace between steps. Reads may go on meanwhile, but Consume may not.
func (g *Generation) Save(disk vfs.FS, path string, at Checkpoint, pace func()) error {
	data := codec.AppendUvarints(nil, formatVersion, at.After, at.Position, at.Digest, uint64(g.consumed))
	data = binary.AppendVarint(data, at.Horizon)
	for k := table.Ref(1); k <= g.heads.Last(); k++ {
		data = g.buckets.AppendList(data, *g.heads.At(k), at.Horizon)
		if k%keysPerStep == 0 {
			pace()
		}
	}
	return vfs.WriteAtomic(disk, path, data)
}

// Load reads what Save wrote. It returns a nil generation if there is no file.
func Load(disk vfs.FS, path string) (*Generation, Checkpoint, error) {
	data, err := vfs.ReadChecked(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, Checkpoint{}, nil
	} else if err != nil {
		return nil, Checkpoint{}, err
	}
	r := codec.NewReader(data)
	if version := r.Uvarint(); version != formatVersion {
		return nil, Checkpoint{}, vfs.Damaged(path, "unknown format version %d", version)
	}
	at := Checkpoint{After: r.Uvarint(), Position: r.Uvarint(), Digest: r.Uvarint()}
	g := &Generation{consumed: inline.CopyRef(r.Uvarint())}
	at.Horizon = r.Varint()
	for r.Len() > 0 {
		_, head := g.heads.New()
		*head = g.buckets.ReadList(&r, at.Horizon)
	}
	if r.Err() != nil {
		g.Free()
		return nil, Checkpoint{}, vfs.Damaged(path, "%v", r.Err())
	}
	return g, at, nil
}
