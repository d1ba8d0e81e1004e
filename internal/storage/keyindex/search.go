package keyindex

import (
	"errors"
	"io"
	"math"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// A Stored index is what Builder.Write wrote.
type Stored struct {
	Bytes *io.SectionReader
	Pages int64
	Salt  uint64
}

// Search returns the spans that may have a key, in order. A page that fails its check gives vfs.ErrDamaged.
func (s Stored) Search(key uint64) (found []Span, _ error) {
	numbers, err := s.numbers(fingerprint(key, s.Salt))
	if err != nil || len(numbers) == 0 {
		return nil, err
	}
	table, err := s.frame(make([]byte, s.Bytes.Size()-s.Pages*PageSize), s.Pages*PageSize, s.Salt)
	if err != nil {
		return nil, err
	}
	var all bounds
	for bound := uint64(0); table.Len() > 0; {
		bound += table.Uvarint()
		all = append(all, bound)
	}
	for _, number := range numbers {
		if int(number) >= len(all)-1 {
			return nil, vfs.ErrDamaged
		}
		found = append(found, all.span(number))
	}
	return found, nil
}

// Near returns the bytes in which a search for a key nearly always ends.
func (s Stored) Near(key uint64) (offset, size int64) {
	guess, margin := int64(fingerprint(key, s.Salt))*s.Pages>>32, int64(math.Sqrt(float64(s.Pages)))/32+1
	first := max(guess-margin, 0)
	return first * PageSize, (min(guess+margin+1, s.Pages) - first) * PageSize
}

// numbers finds a fingerprint's page by interpolation, since they are spread evenly.
func (s Stored) numbers(fingerprint uint32) ([]uint32, error) {
	buf, guess := make([]byte, PageSize), int64(fingerprint)*s.Pages>>32
	for low, high := int64(0), s.Pages-1; low <= high; {
		guess = min(max(guess, low), high)
		page, err := s.frame(buf, guess*PageSize, pageSalt(s.Salt, guess))
		if err != nil {
			return nil, err
		}
		h := readHeader(&page)
		switch wanted := fingerprint >> h.dropped; {
		case wanted < h.lowest:
			high = guess - 1
			guess = high - int64(h.lowest-wanted)*s.Pages>>(32-h.dropped)
		case wanted > h.highest:
			low = guess + 1
			guess = low + int64(wanted-h.highest)*s.Pages>>(32-h.dropped)
		default:
			return h.find(page.Rest(), wanted), nil
		}
	}
	return nil, vfs.ErrDamaged
}

func (s Stored) frame(buf []byte, offset int64, salt uint64) (codec.Reader, error) {
	n, err := s.Bytes.ReadAt(buf, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return codec.Reader{}, err
	}
	body, intact := frame.Body(buf[:n], salt)
	if !intact {
		return codec.Reader{}, vfs.ErrDamaged
	}
	return codec.NewReader(body), nil
}
