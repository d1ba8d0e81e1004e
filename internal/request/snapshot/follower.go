package snapshot

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
)

const (
	// mostFollowed bounds what a request frame says about hot keys. Keys that turn hot later go on getting lists.
	mostFollowed = 64
	// followFor is how long a key is followed after a replica last called it hot.
	followFor = time.Second
	// keepFor is how long a tape is kept after its last piece. It outlasts the wait between a call's retries.
	keepFor = 2 * TapePeriod
)

// A Follower is a coordinator's record of hot keys, and its copies of their tapes. The zero value is empty.
type Follower struct {
	// Name must start at random. Replicas note under it what they have sent, so it changes when a piece goes missing.
	Name uint64

	keys    []followedKey
	mirrors []*mirror
	byID    map[TapeID]*mirror
	spare   []*series
	sweptAt time.Duration
}

type followedKey struct {
	key   uint64
	shard cluster.ShardID
	hotAt time.Duration
}

// A mirror is what has come of one tape.
type mirror struct {
	id             TapeID
	node           cluster.NodeID
	series         *series
	began, through uint64
	length         int
	unread         []byte // its end, which the series has yet to add up
	joined         bool   // the series' totals take it in
	ends           []pieceEnd
	added          int // how many of those pieces the series has added up
}

// A pieceEnd is a mirror's length after a piece, and its series' number of changes once that was added up.
type pieceEnd struct{ length, changes int }

// changesAt returns how many of the series' changes cover the tape up to a length, which must have been added up.
func (m *mirror) changesAt(length int) int {
	return m.ends[sort.Search(m.added-1, func(i int) bool { return m.ends[i].length >= length })].changes
}

// Take takes in the pieces that a node sent for a shard.
func (f *Follower) Take(from cluster.NodeID, shard cluster.ShardID, pieces []byte, now time.Duration) error {
	r := codec.NewReader(pieces)
	for r.Len() > 0 {
		p := readPiece(&r)
		if r.Err() != nil {
			break
		}
		if p.Hot {
			f.follow(p.Key, shard, now)
		}
		m := f.byID[p.Tape]
		if m == nil && p.Tape != 0 && p.Offset == 0 {
			m = f.addMirror(from, &p)
		}
		if m != nil && uint(p.Offset) <= uint(m.length) {
			m.extend(&p, now)
		} else if p.Tape != 0 {
			f.Name++
		}
	}
	return r.Err()
}

func (f *Follower) follow(key uint64, shard cluster.ShardID, now time.Duration) {
	if i := slices.IndexFunc(f.keys, func(k followedKey) bool { return k.key == key }); i >= 0 {
		f.keys[i].hotAt = now
	} else if len(f.keys) < mostFollowed {
		f.keys = append(f.keys, followedKey{key, shard, now})
	}
}

func (f *Follower) addMirror(from cluster.NodeID, p *Piece) *mirror {
	if f.byID == nil {
		f.byID = map[TapeID]*mirror{}
	}
	m := f.seriesOf(p.Key, seriesID{p.Series, p.Correction}).addMirror()
	m.id, m.node, m.began = p.Tape, from, p.Began
	f.mirrors, f.byID[m.id] = append(f.mirrors, m), m
	return m
}

// seriesOf finds a series, or begins one. An ended one of the same key has tables of the right size.
func (f *Follower) seriesOf(key uint64, id seriesID) *series {
	for _, m := range f.mirrors {
		if m.series.id == id {
			return m.series
		}
	}
	s := &series{key: key}
	if i := slices.IndexFunc(f.spare, func(s *series) bool { return s.key == key }); i >= 0 {
		s = f.spare[i]
		f.spare = slices.Delete(f.spare, i, i+1)
	}
	s.reset(id)
	return s
}

func (m *mirror) extend(p *Piece, now time.Duration) {
	news := p.Data[min(m.length-p.Offset, len(p.Data)):]
	m.unread, m.length, m.through = append(m.unread, news...), m.length+len(news), max(m.through, p.Through)
	m.series.fedAt = now
	if len(news) > 0 {
		m.ends = append(m.ends, pieceEnd{length: m.length})
	}
}

// Forget drops the keys that have cooled, and the tapes that have ended.
func (f *Follower) Forget(now time.Duration) {
	if now-f.sweptAt < TapePeriod/4 {
		return
	}
	f.sweptAt = now
	f.keys = slices.DeleteFunc(f.keys, func(k followedKey) bool { return now-k.hotAt > followFor })
	f.mirrors = slices.DeleteFunc(f.mirrors, func(m *mirror) bool {
		ended := now-m.series.fedAt > keepFor
		if ended {
			delete(f.byID, m.id)
		}
		if ended && m == m.series.mirrors[0] {
			f.spare = append(f.spare, m.series)
		}
		return ended
	})
	f.spare = slices.DeleteFunc(f.spare, func(s *series) bool { return now-s.fedAt > 2*keepFor })
}

// AppendFollowing appends the Following for a node.
func (f *Follower) AppendFollowing(dst []byte, to cluster.NodeID, layout *cluster.Map) []byte {
	start, count := len(dst), len(dst)+nameSize
	dst = append(binary.LittleEndian.AppendUint64(dst, f.Name), 0)
	for _, k := range f.keys {
		if placement := layout.Shard(k.shard); placement != nil && slices.Contains(placement.Nodes(), to) {
			dst = binary.LittleEndian.AppendUint64(dst, k.key)
			dst[count]++
		}
	}
	if dst[count] == 0 {
		return dst[:start]
	}
	for _, m := range f.mirrors {
		if m.node == to && f.sweptAt-m.series.fedAt < TapePeriod {
			dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(dst, uint64(m.id)), uint32(m.length))
		}
	}
	return dst
}
