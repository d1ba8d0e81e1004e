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

	"example.com/velocity/internal/model/event"
)

const (
	partBits = 8
	parts    = 1 << partBits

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

	keys, spare []uint64
	tied        []placedOrder
	sorted      []byte
}

type placedOrder struct {
	order
	start uint32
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
		r[part+1], in.items[part] = r[part]+int64(len(items)), items[:0]
		if cap(items) > 4*len(items) { // a busy key fills one part after another
			in.items[part] = nil
		}
		if len(items) == 0 {
			continue
		}
		in.sort(items)
		s.stream(r[part]).XORKeyStream(in.sorted, in.sorted)
		if _, err := s.file.WriteAt(in.sorted, r[part]); err != nil {
			return diskError(err)
		}
	}
	in.size, in.count = 0, 0
	return nil
}

// sort puts one part's items in sorted. It sorts plain numbers, with 32 bits of the group in each, and compares whole orders only where those tie.
func (in *inlet) sort(items []byte) {
	in.keys, in.sorted = in.keys[:0], in.sorted[:0]
	for start := 0; start < len(items); start += sizeOf(items[start:]) {
		in.keys = append(in.keys, event.ReadHash(items[start:]).Hi<<partBits>>32<<32|uint64(start))
	}
	in.sortKeys()
	for keys := in.keys; len(keys) > 0; {
		ties := 1
		for ties < len(keys) && keys[ties]>>32 == keys[0]>>32 {
			ties++
		}
		if ties > 1 {
			in.orderTies(keys[:ties], items)
		}
		for _, key := range keys[:ties] {
			item := items[uint32(key):]
			in.sorted = append(in.sorted, item[:sizeOf(item)]...)
		}
		keys = keys[ties:]
	}
}

// sortKeys deals the keys by their first bits, which are even, and leaves only a few at a time to be compared.
func (in *inlet) sortKeys() {
	const pileBits = 9
	var ends [1 << pileBits]uint32
	for _, key := range in.keys {
		ends[key>>(64-pileBits)]++
	}
	total := uint32(0)
	for pile, size := range ends {
		ends[pile], total = total, total+size
	}
	dealt := slices.Grow(in.spare[:0], len(in.keys))[:len(in.keys)]
	for _, key := range in.keys {
		dealt[ends[key>>(64-pileBits)]] = key
		ends[key>>(64-pileBits)]++
	}
	start := uint32(0)
	for _, end := range ends {
		if end-start > 1 {
			slices.Sort(dealt[start:end])
		}
		start = end
	}
	in.keys, in.spare = dealt, in.keys
}

func (in *inlet) orderTies(keys []uint64, items []byte) {
	in.tied = in.tied[:0]
	for _, key := range keys {
		in.tied = append(in.tied, placedOrder{orderOf(items[uint32(key):]), uint32(key)})
	}
	slices.SortFunc(in.tied, func(a, b placedOrder) int { return a.compare(&b.order) })
	for i := range keys {
		keys[i] = uint64(in.tied[i].start)
	}
}
