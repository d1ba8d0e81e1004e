package inline

import "testing"

// Empty chunks stand for the gigabytes of records that have taken all but one of the numbers.
func TestLargeRecordsGetPlacesOfTheirOwnHoweverManyChunksThereAre(t *testing.T) {
	h := heap{chunks: make([]chunk, 1<<(32-chunkBits)-1)}
	defer h.release()
	large := classFor(largestShared + 1)
	var refs []ref
	for n := range byte(4) {
		refs = append(refs, h.take(large))
		h.at(refs[n])[0] = n
	}
	h.give(refs[1], large)
	refs[1] = h.take(large)
	h.at(refs[1])[0] = 1
	for n, r := range refs {
		if r == 0 || h.at(r)[0] != byte(n) {
			t.Errorf("record %d has the reference %d", n, r)
		}
	}
}

func TestSmallRecordsGetPlacesOnceNoChunkCanBeNamed(t *testing.T) {
	h := heap{chunks: make([]chunk, firstLarge>>chunkBits-1)}
	defer h.release()
	small := classFor(1000)
	refs := make([]ref, 2*smallChunk/small.size())
	for n := range refs {
		refs[n] = h.take(small)
		h.at(refs[n])[0] = byte(n)
	}
	for n, r := range refs {
		if h.at(r)[0] != byte(n) {
			t.Fatalf("record %d has the reference %d", n, r)
		}
		h.give(r, small)
	}
	if h.bytes != 0 || h.unused != smallChunk {
		t.Errorf("%d bytes are in use, and %d unused", h.bytes, h.unused)
	}
}
