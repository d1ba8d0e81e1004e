package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"example.com/velocity/internal/model/version"
)

// A folder can't know that a copy of it has run elsewhere, but the copy knows that it is one. It takes a new Home, and its
// replicas serve only once their peers have saved that. Those peers then find out the folder that was left behind.

const (
	// HomesFile is the name of the list of homes in the data folder.
	HomesFile = "homes"

	// MostHomes is how many a folder remembers. A peer that has missed as many moves takes it for one that was left behind.
	MostHomes = 16
)

// A Place stands for one folder on one machine. It outlasts a reboot, and no copy has the same.
type Place uint64

// A Home stands for one stay of a data folder in one Place. It is zero until the folder first moves.
type Home uint64

// Homes are a folder's latest, the oldest first.
type Homes []Home

// Present returns the last.
func (h Homes) Present() Home {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1]
}

// after returns the homes after a move. It draws nothing at random, so a start that couldn't save them is repeatable.
func (h Homes) after(move Place) Homes {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(h.Present())), uint64(move)))
	return append(h[max(0, len(h)+1-MostHomes):], Home(binary.LittleEndian.Uint64(sum[:])|1))
}

type homesFile struct {
	Format byte  `json:"format"`
	Place  Place `json:"place"`
	Homes  Homes `json:"homes,omitempty"`
}

// StartAt notes where the folder is, before any replica speaks. It blocks, but writes only at a first start and after a move.
func (f *Folder) StartAt(place Place) error {
	files, path := f.record.files, filepath.Join(filepath.Dir(f.record.path), HomesFile)
	var file homesFile
	damaged, err := readJSON(files, path, &file, &file.Format, version.Newest().Homes)
	missing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !missing {
		return err
	}
	f.homes = file.Homes
	if file.Place == place && !missing && !damaged {
		return nil
	}
	if !missing {
		f.homes = f.homes.after(place)
		f.logger.Info("the data folder has moved, so its replicas serve once the other nodes have noted that")
	}
	if err := writeJSON(files, path, homesFile{version.Newest().Homes, place, f.homes}); err != nil { // a full disk mustn't stop a start
		f.logger.Warn("can't save where the data folder is", "error", err)
	}
	return nil
}

// Homes returns the folder's. The caller must not change them.
func (f *Folder) Homes() Homes { return f.homes }
