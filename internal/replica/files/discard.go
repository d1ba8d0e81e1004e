package files

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.com/velocity/internal/storage/vfs"
)

// A folder that the disk can't list can't be removed either. So it gets a name with this in it, and is out of the way.
const unreadableMark = ".unreadable-"

// discard removes a folder, or else moves it aside. It blocks.
func (c *Config) discard(folder Folder) error {
	err := c.FS.RemoveAll(c.Path(folder))
	if err == nil {
		return nil
	}
	if _, listErr := c.FS.List(c.Path(folder)); !errors.Is(listErr, vfs.ErrUnreadable) {
		return err
	}
	names, err := c.FS.List(c.Dir)
	aside := ""
	for n := 1; aside == "" || slices.Contains(names, aside); n++ {
		aside = fmt.Sprint(folder, unreadableMark, n)
	}
	c.Logger.Warn("the disk can't list a folder, so it stays until the file system is repaired, and so may erased identifiers", "folder", filepath.Join(c.Dir, aside))
	if err != nil {
		return err
	}
	return c.FS.Rename(c.Path(folder), filepath.Join(c.Dir, aside))
}

// isLeftover reports that a name is that of a folder which the replica has given up.
func isLeftover(name string) bool {
	return name == string(SetAsideFolder) || strings.Contains(name, unreadableMark)
}

// RemoveLeftovers removes the folders that the replica has given up, and reports whether that was possible. It blocks.
func (c *Config) RemoveLeftovers() (gone bool, _ error) {
	if err := c.KeepSetAside(); err != nil {
		return false, err
	}
	if err := c.discard(SetAsideFolder); err != nil {
		return false, err
	}
	names, err := c.FS.List(c.Dir)
	if err != nil {
		return false, err
	}
	gone = true
	for _, name := range names {
		if strings.Contains(name, unreadableMark) && c.FS.RemoveAll(filepath.Join(c.Dir, name)) != nil {
			gone = false
		}
	}
	return gone, c.FS.SyncDir(c.Dir)
}
