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
