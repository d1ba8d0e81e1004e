package witness

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The buffers follow the records, and are holes until they are needed.
	recordsSize   = int(unsafe.Sizeof(memory{}))
	buffersOffset = (recordsSize + growthStep - 1) / growthStep * growthStep
	fileSize      = buffersOffset + 2*BufferSize
)

// folders are kept in memory, and so are empty after a reboot. The first that works is used.
var folders = []string{"/dev/shm", "/run"}

// ErrUnavailable says that this machine has no usable folder for a witness. InMemory is the safe substitute.
var ErrUnavailable = errors.New("no place for a witness")

// Open maps the witness of a data folder, making an empty one if there is none. If the member last ran from another
// folder, it takes over that one's witness, by which this folder may turn out to be an old copy.
func Open(dataDir string, member Member) (*Witness, error) {
	paths, err := Paths(dataDir)
	if err != nil {
		return nil, err
	}
	// One that had to go elsewhere stays there. A second, once the first folder has room again, would leave it behind.
	if i := slices.IndexFunc(paths, inUse); i > 0 {
		paths = paths[i:]
	}
	failures := []error{ErrUnavailable}
	for _, path := range paths {
		f, err := openVolatile(path, member)
		if errors.Is(err, ErrRunning) {
			return nil, err
		} else if err != nil {
			failures = append(failures, err)
			continue
		}
		w, err := mapFile(f)
		if err != nil {
			failures = append(failures, fmt.Errorf("witness %s: %w", path, err), f.Close())
			if errors.Is(err, unix.ENOSPC) {
				continue
			}
			return nil, errors.Join(failures[1:]...)
		}
		if former := Member(w.memory.member.Load()); former != member && former != 0 && member != 0 {
			w.Clear() // it is about another folder that was once at this path
		}
		if err := w.Bind(member); err != nil {
			return nil, errors.Join(err, w.Close())
		}
		return w, nil
	}
	return nil, errors.Join(failures...)
}

func inUse(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Size() == int64(fileSize)
}

// openVolatile refuses a folder that is on a disk, as /run is in many containers. A witness that survived a power cut
// could be out of date, and vouch for an old data folder.
func openVolatile(path string, member Member) (*os.File, error) {
	const tmpfsMagic = 0x01021994
	var stat unix.Statfs_t
	if folder := filepath.Dir(path); unix.Statfs(folder, &stat) != nil || stat.Type != tmpfsMagic {
		return nil, fmt.Errorf("%s is not a tmpfs", folder)
	}
	if err := member.eachWitness(filepath.Dir(path), path, func(other string) error { return os.Rename(other, path) }); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
}

// Paths returns the places where a data folder's witness may be, in the order that Open tries them.
func Paths(dataDir string) ([]string, error) {
	absolute, err := filepath.Abs(dataDir)
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256([]byte(absolute))
	var paths []string
	for _, folder := range folders {
		paths = append(paths, filepath.Join(folder, fileName(hex.EncodeToString(sum[:16]))))
	}
	return paths, nil
}

func fileName(hash string) string { return "velocity-" + hash + ".witness" }

// Remove deletes the witness of a stopped node, as a reboot would.
func Remove(dataDir string) error {
	paths, err := Paths(dataDir)
	for _, path := range paths {
		if _, statErr := os.Lstat(path); !errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// statPrivate describes a file that only this user can have written, and refuses any other.
func statPrivate(f *os.File) (stat unix.Stat_t, err error) {
	if err = unix.Fstat(int(f.Fd()), &stat); err == nil && (int(stat.Uid) != os.Geteuid() || stat.Mode&0o077 != 0) {
		err = errors.New("other users could have written it; remove it")
	}
	return stat, err
}

func mapFile(f *os.File) (*Witness, error) {
	fd := int(f.Fd())
	stat, err := statPrivate(f)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(fd, unix.LOCK_SH); err != nil { // shows other processes that it is in use
		return nil, err
	}
	if stat.Size != int64(fileSize) || headOf(f).Magic != magic {
		if err := makeEmpty(f); err != nil {
			return nil, err
		}
	}
	data, err := unix.Mmap(fd, 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	w := &Witness{memory: (*memory)(unsafe.Pointer(&data[0])), file: f, buffers: data[buffersOffset:]}
	w.memory.magic.Store(magic)
	return w, nil
}

func makeEmpty(f *os.File) error {
	if err := f.Truncate(0); err != nil {
		return err
	}
	// Real zeros, not a hole: touching a hole in a full folder would kill the process.
	if _, err := f.WriteAt(make([]byte, recordsSize), 0); err != nil {
		return err
	}
	return f.Truncate(int64(fileSize))
}

// Close lets go of the file, which stays for the next process. The mapping stays too, so that a late job can't fault.
func (w *Witness) Close() error {
	if w.file == nil {
		return nil
	}
	return errors.Join(unix.Flock(int(w.file.Fd()), unix.LOCK_UN), w.file.Close()) // the mapping would keep the lock
}
