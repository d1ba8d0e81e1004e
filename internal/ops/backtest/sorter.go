package backtest

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/event"
)

const (
	partBits = 8
	parts    = 1 << partBits

	// flushers share the writing of a run, since a busy key leaves the other workers' cores idle.
	flushers = 4

	// An item is its order, the size of its body (4), and that body.
	orderSize = event.HashSize + 8 + 8
	headSize  = orderSize + 4
)

// An order is what items are sorted by.
type order struct {
	group   event.Hash // its first bits choose the part
	arrived int64
	place   uint64
}

func (o *order) part() uint64 { return o.group.Hi >> (64 - partBits) }

func (o *order) compare(other *order) int {
	if o.group != other.group {
		return o.group.Compare(other.group)
	} else if o.arrived != other.arrived {
		return cmp.Compare(o.arrived, other.arrived)
	}
	return cmp.Compare(o.place, other.place)
}

func appendItem(dst []byte, o order, body []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(o.group.Append(dst), uint64(o.arrived)), o.place)
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(body))), body...)
}

func orderOf(item []byte) order {
	rest := item[event.HashSize:orderSize]
	return order{event.ReadHash(item), int64(binary.LittleEndian.Uint64(rest)), binary.LittleEndian.Uint64(rest[8:])}
}

func sizeOf(item []byte) int { return headSize + int(binary.LittleEndian.Uint32(item[orderSize:])) }

// A sorter keeps sorted runs of items in a file without a name. They are encrypted under a key that only this process has.
type sorter struct {
	file     *os.File
	key      cipher.Block
	runBytes int

	mu        sync.Mutex
	runs      []*run
	size      int64
	items     int64
	lastPlace uint64
}

// A run has where each of its parts starts in the file, and where the last ends.
type run [parts + 1]int64

func (s *sorter) open(dir string, runBytes int) (err error) {
	s.runBytes = runBytes
	if s.key, err = aes.NewCipher([]byte(rand.Text())[:24]); err != nil {
		return err
	} else if s.file, err = os.CreateTemp(dir, "velocity-backtest-"); err != nil {
		return diskError(err)
	}
	return os.Remove(s.file.Name())
}

func diskError(err error) error {
	return fmt.Errorf("sorting on disk, in a folder that --temp-dir can change: %w", err)
}

// close frees the disk. It may be called twice.
func (s *sorter) close() { _ = s.file.Close() }

// stream encrypts or decrypts the part that starts at an offset.
func (s *sorter) stream(offset int64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(offset))
	return cipher.NewCTR(s.key, counter[:])
}

// An inlet is one goroutine's way into a sorter. It keeps each part's items together, so that sorting them stays in the cache.
type inlet struct {
	sorter    *sorter
	items     [parts][]byte
	size      int
	count     int64
	lastPlace uint64

	rooms [flushers]sortRoom
}

func (s *sorter) inlet() *inlet { return &inlet{sorter: s} }

func (in *inlet) add(o order, body []byte) (err error) {
	if in.size+headSize+len(body) > in.sorter.runBytes {
		err = in.flush()
	}
	items := &in.items[o.part()]
	if cap(*items)-len(*items) < headSize+len(body) { // in few steps, since each leaves garbage
		*items = slices.Grow(*items, max(headSize+len(body), len(*items), in.sorter.runBytes/parts*5/4))
	}
	*items = appendItem(*items, o, body)
	in.size, in.count, in.lastPlace = in.size+headSize+len(body), in.count+1, max(in.lastPlace, o.place)
	return err
}

// flush writes the items as a run.
func (in *inlet) flush() error {
	if in.count == 0 {
		return nil
	}
	s, r := in.sorter, new(run)
	s.mu.Lock()
	r[0], s.size, s.runs = s.size, s.size+int64(in.size), append(s.runs, r)
	s.items, s.lastPlace = s.items+in.count, max(s.lastPlace, in.lastPlace)
	s.mu.Unlock()
	for part, items := range in.items {
		r[part+1] = r[part] + int64(len(items))
	}
	in.size, in.count = 0, 0
	var group errgroup.Group
	var taken atomic.Int64
	for i := range in.rooms {
		group.Go(func() (err error) {
			for part := taken.Add(1) - 1; part < parts && err == nil; part = taken.Add(1) - 1 {
				err = in.write(&in.rooms[i], int(part), r[part])
			}
			return err
		})
	}
	return group.Wait()
}

func (in *inlet) write(room *sortRoom, part int, offset int64) error {
	items := in.items[part]
	in.items[part] = items[:0]
	if cap(items) > 4*len(items) { // a busy key fills one part after another
		in.items[part] = nil
	}
	if len(items) == 0 {
		return nil
	}
	room.sort(items)
	in.sorter.stream(offset).XORKeyStream(room.sorted, room.sorted)
	if _, err := in.sorter.file.WriteAt(room.sorted, offset); err != nil {
		return diskError(err)
	}
	return nil
}

// largestFirst returns the parts in the order in which workers should take them, so that a busy key's doesn't start last.
func (s *sorter) largestFirst() []int {
	var sizes [parts]int64
	turns := make([]int, parts)
	for part := range turns {
		turns[part], sizes[part] = part, s.sizeOf(part)
	}
	slices.SortStableFunc(turns, func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })
	return turns
}

func (s *sorter) sizeOf(part int) (size int64) {
	for _, r := range s.runs {
		size += r[part+1] - r[part]
	}
	return size
}
