package runs

import (
	"slices"
	"unsafe"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// mostLoading bytes of blocks are being read for a Loader at once.
	mostLoading = 1 << 20
	// mostSpareLoads are kept for reuse.
	mostSpareLoads = 256
)

// A Loader is a Reader for a thread that mustn't wait: it takes keys, and hands their records back once it has their blocks.
// One thread at a time may use it.
type Loader struct {
	// Reads counts the blocks that it has asked for.
	Reads int64

	files   *vfs.Reader
	loaded  Loaded
	*source           // the one in use
	former  []*source // those that loads still need

	asked       []*load // they have no reads yet
	loading     int     // bytes
	indexLines  prefetch.List
	batch       []*vfs.Read
	sum         adder
	spareLoads  []*load
	spareBlocks [][]byte
}

// Loaded takes the sum of a key's or a member's records, which is nil if the filters were wrong, and valid only during the call.
// It may call Ask.
type Loaded func(key event.Hash, shape *record.Shape, sum []byte)

// A source is a retained Set.
type source struct {
	finder
	loads int
}

type load struct {
	Sought
	shape  *record.Shape
	rules  *record.Rules
	source *source
	parts  []part // oldest first
	unread int
}

// A part is the block of one run that may have a key.
type part struct {
	vfs.Read
	run   *Run
	block int
}

// NewLoader returns a loader that calls wake, on any thread, when Collect has more to do. Close must follow.
func NewLoader(loop host.Loop, wake func(), loaded Loaded) *Loader {
	return &Loader{files: vfs.NewReader(loop, wake), loaded: loaded, source: &source{finder: Set{}.newFinder()}}
}

// Use has later loads read a set, which it retains for as long as they need.
func (l *Loader) Use(set Set) {
	if !slices.Equal(set, l.set) {
		l.former, l.source = append(l.former, l.source), &source{finder: set.Retain().newFinder()}
		l.releaseUnused()
	}
}

func (l *Loader) releaseUnused() {
	l.former = slices.DeleteFunc(l.former, func(s *source) bool {
		if s.loads == 0 {
			s.set.Release()
		}
		return s.loads == 0
	})
}

// Ask reports false if the runs have no such record. Otherwise Collect will load it.
func (l *Loader) Ask(sought *Sought, shape *record.Shape, rules *record.Rules) bool {
	var wanted *load
	for _, r := range l.candidates(sought) {
		if wanted == nil {
			wanted = l.newLoad()
			*wanted = load{Sought: *sought, shape: shape, rules: rules, source: l.source, parts: wanted.parts}
			l.asked, l.loads = append(l.asked, wanted), l.loads+1
		}
		wanted.parts = append(wanted.parts, part{run: r.Run})
		r.tables[sought.Table].prefetchIndex(&l.indexLines, r.placeOf(sought.Key))
	}
	return wanted != nil
}

func (t *table) prefetchIndex(lines *prefetch.List, p place) {
	const around = prefetch.LineSize / 2
	at := 8*uintptr(t.likelyBlock(p)) - around
	lines.ReadAll(prefetch.Address(unsafe.SliceData(t.firsts))+at, 2*around)
	lines.ReadAll(prefetch.Address(unsafe.SliceData(t.offsets))+at, 2*around)
}

func (l *Loader) newLoad() (spare *load) {
	last := len(l.spareLoads) - 1
	if last < 0 {
		return new(load)
	}
	spare, l.spareLoads = l.spareLoads[last], l.spareLoads[:last]
	return spare
}

// Collect starts the loads that have been asked for, and ends all whose blocks are at hand, as cached ones are at once.
// A load that fails never ends.
func (l *Loader) Collect() (failure error) {
	for len(l.asked) > 0 || l.loading > 0 {
		l.startAsked()
		l.batch = l.files.Collect(l.batch[:0])
		if len(l.batch) == 0 {
			break
		}
		for _, read := range l.batch {
			ld := read.For.(*load)
			ld.unread--
			if ld.unread > 0 {
				continue
			}
			if err := l.finish(ld); err != nil {
				failure = err
			}
		}
	}
	return failure
}

func (l *Loader) startAsked() {
	l.indexLines.Issue()
	started := 0
	for ; started < len(l.asked) && l.loading < mostLoading; started++ {
		l.start(l.asked[started])
	}
	clear(l.asked[:started])
	if started == len(l.asked) {
		l.asked = l.asked[:0]
	} else {
		l.asked = l.asked[started:]
	}
}

func (l *Loader) start(ld *load) {
	l.batch, ld.unread = l.batch[:0], len(ld.parts)
	for i := range ld.parts {
		p := &ld.parts[i]
		t := &p.run.tables[ld.Table]
		p.block = max(t.blocksUpTo(ld.Key, p.run.placeOf(ld.Key)), 1) - 1
		from, to := t.offsets[p.block], t.offsets[p.block+1]
		p.Read = vfs.Read{File: p.run.file, Into: l.takeBlock(int(to - from)), Offset: from, For: ld}
		l.batch = append(l.batch, &p.Read)
	}
	l.Reads += int64(len(l.batch))
	l.files.Start(l.batch)
}

func (l *Loader) takeBlock(size int) (room []byte) {
	if last := len(l.spareBlocks) - 1; last >= 0 {
		room, l.spareBlocks = l.spareBlocks[last], l.spareBlocks[:last]
	}
	l.loading += size
	return slices.Grow(room[:0], size)[:size]
}

func (l *Loader) giveBlock(room []byte) {
	l.loading -= len(room)
	if cap(room)*(len(l.spareBlocks)+1) <= mostLoading {
		l.spareBlocks = append(l.spareBlocks, room)
	}
}

func (l *Loader) finish(ld *load) error {
	defer l.recycle(ld)
	l.sum.rules, l.sum.horizon = ld.rules, ld.Horizon
	l.sum.reset()
	for i := range ld.parts {
		p := &ld.parts[i]
		if p.Err != nil {
			return p.Err
		}
		c := cursor{run: p.run, table: &p.run.tables[ld.Table], window: p.Into, windowAt: p.Offset}
		value, err := c.findIn(p.block, ld.Key)
		if err != nil {
			return err
		}
		l.sum.add(value)
	}
	l.loaded(ld.Key, ld.shape, l.sum.record)
	return nil
}

func (l *Loader) recycle(ld *load) {
	for i := range ld.parts {
		l.giveBlock(ld.parts[i].Into)
	}
	ld.source.loads--
	if ld.source != l.source {
		l.releaseUnused()
	}
	clear(ld.parts)
	*ld = load{parts: ld.parts[:0]}
	if len(l.spareLoads) < mostSpareLoads {
		l.spareLoads = append(l.spareLoads, ld)
	}
}

// Close gives up the loads that haven't ended, and releases the runs.
func (l *Loader) Close() {
	l.files.Close()
	for _, s := range append(l.former, l.source) {
		s.set.Release()
	}
	*l = Loader{Reads: l.Reads, files: l.files, source: &source{finder: Set{}.newFinder()}}
}
