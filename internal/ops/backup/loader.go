package backup

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/transfer"
)

const (
	// A wave is the parts that are loaded before the cluster is told how far it has come.
	waveEvents, waveParts = 4 << 20, 1024
	chunkBytes            = 2 << 20
	chunksPerNode         = 12 // in flight
)

// A loader stores the erasures and events of one pass that the cluster lacks.
type loader struct {
	*pass
	// earlier is a pass that was still under way when this one began, or nil. Until it has ended, this one may only load events.
	earlier     *outcome
	features    string           // the digest of the cluster's feature file
	had         region.Positions // as the pass began
	tag         uint64           // that stands for this backup in those
	rewound     int64            // the last round of which it lacks only the events before the positions' From
	retention   int64
	recorded    int64         // its position there
	from        int64         // the last round that the pass needn't load
	repeatsFrom int64         // the first round that it loads all the same, or zero
	lost        int64         // the last round of the cluster's own backup that it may lack, or zero
	breaks      region.Breaks // from within which it loads its own events
	oldest      int64         // the time of the earliest event that can still count
	loadsFrom   int64         // oldest, or zero if lifetime features take events of any age
	leftOut     bool          // the source may have earlier ones, which the cluster never gets
	orphans     feature.Orphans
	// onlyRestored has it load the events that the source has restored, whatever the positions say.
	onlyRestored bool

	wave   []file
	inWave int64
	events int64
}

func newLoader(ctx context.Context, p *pass, earlier *outcome) (l *loader, err error) {
	m := p.view.Map
	l = &loader{pass: p, earlier: earlier, retention: retentionOf(m), features: digestOf(m.Features), had: m.Coverage.Positions, tag: p.backup.tag()}
	if p.backup.ClusterID == m.ID {
		l.lost, err = p.backup.wentBackFrom(ctx, p.Cluster, m)
		if !p.backup.isSigned() && p.report.AsOf.IsZero() { // only once, or a following restore would load its own work for ever
			l.lost = p.backup.Round
		}
		l.tag += uint64(l.lost) // positions from before the loss are void
	}
	l.recorded, l.rewound = l.had.Of(l.tag, l.life, l.features), l.had.Find(l.tag, l.life).Rewound
	l.from, l.oldest, l.breaks = l.recorded, p.view.Clock.Millis()-l.retention, m.Coverage.OwnEventsInDoubt()
	if !m.Features.HasLifetime() && !m.LatestFeatures().HasLifetime() {
		l.loadsFrom = l.oldest
	}
	if earlier != nil {
		l.from = earlier.pass.backup.Round
	} else if reflect.DeepEqual(p.reached, l.progress(p.reached.Through)) {
		l.from = p.reached.Through
	}
	l.repeatsFrom = l.firstRepeated()
	return l, err
}

func (l *loader) progress(round int64) progress {
	return progress{l.recorded, l.position(round), l.life, l.breaks}
}

// has reports whether the cluster has an origin's events from some time on: it logged them first, or has restored them before.
// They are of the rounds from firstRound up to the origin's.
func (l *loader) has(o event.Origin, firstRound, from int64) bool {
	switch {
	case l.backup.ClusterID == l.view.Map.ID:
		return l.lost == 0
	case l.onlyRestored:
		return from >= l.had.From || o.Incarnation == l.life
	case l.repeats(o.Round):
		return false
	case from < l.had.From && l.from < l.backup.ReadAgain: // they may have been pruned when it passed their first round
		return false
	case o.Incarnation == l.life: // its log may have let go of some that the other cluster has kept
		loggedSinceRewind := firstRound > l.had.From+l.retention-feature.Hour
		return (from >= l.had.From || loggedSinceRewind) && !l.mayHaveLost(firstRound, o.Round, from)
	}
	return o.Round <= l.had.Of(o.Backup, l.life, l.features)
}

func (l *loader) position(round int64) region.Position {
	p := region.Position{Backup: l.tag, Through: round}
	if !keepsAll(l.view.Map.Features, l.wanted) {
		p.Partial = l.features
	}
	return p
}

// positions returns those of a cluster that has loaded everything. It has what the source had of other backups too.
func (l *loader) positions() []region.Position {
	all, theirs := []region.Position{l.position(l.backup.Round)}, l.source.Table.Positions
	all[0].Erased = new(l.backup.Erased)
	if l.lost != 0 && all[0].Partial == "" { // other clusters go by the events' origin
		all = append(all, region.Position{Backup: l.backup.tag(), Through: l.backup.Round})
	}
	keepsLess := l.wanted.Retention() < l.retention || !l.wanted.HasLifetimesOf(l.view.Map.LatestFeatures())
	if l.had.From != 0 && keepsLess || l.had.Trusted && !theirs.Trusted { // they would undo a rewind
		return all
	}
	if l.backup.ClusterID == l.view.Map.ID && theirs.From < l.had.From { // its own from before one would too
		return all
	}
	if mayHaveHole(l.view, &l.source.Table) {
		return all
	}
	for _, p := range theirs.Backups {
		if all[0].Partial == "" && p.Partial == "" && theirs.Incarnation == l.backup.Whole.Incarnation {
			all = append(all, region.Position{Backup: p.Backup, Through: p.Through})
		}
	}
	return all
}

func (l *loader) loadEvents(ctx context.Context) error {
	if err := l.checkUpgrade(); err != nil {
		return err
	}
	if err := l.findOrphans(ctx); err != nil {
		return err
	}
	if err := l.each(ctx, l.backup.Parts, l.addToWave); err != nil {
		return err
	}
	return l.loadWave(ctx)
}

// each visits the files under some that may have anything new, but for lists.
func (l *loader) each(ctx context.Context, files []file, visit func(context.Context, file) error) (err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		f := files[i]
		switch once := f.Events == 0 || !l.repeats(f.Round); {
		case l.lost != 0 && f.Round > l.lost && f.Level == 0:
		case once && f.Round <= l.rewound && (f.Events == 0 || f.Earliest >= l.had.From):
		case once && f.Round <= l.from || f.Events > 0 && !l.lacksAnOriginOf(f):
		case f.Events > 0 && f.Latest < l.loadsFrom:
			l.leftOut = true
		case f.Level == 0:
			l.leftOut = l.leftOut || f.Events > 0 && f.Earliest < l.loadsFrom
			err = visit(ctx, f)
		default:
			var listed []file
			listed, err = l.readList(ctx, f)
			err = cmp.Or(err, l.each(ctx, listed, visit))
		}
	}
	return err
}

func (l *loader) lacksAnOriginOf(f file) bool {
	return slices.ContainsFunc(f.Origins, func(o event.Origin) bool {
		return !l.has(o, 0, f.Earliest) && (!l.onlyRestored || f.Regained || o.Incarnation != l.backup.Whole.Incarnation)
	})
}

func (l *loader) read(ctx context.Context, f file) (content []byte, err error) {
	err = l.persist(ctx, func() (err error) {
		content, err = f.read(ctx, l.Store)
		return err
	})
	return content, err
}

func (l *loader) readList(ctx context.Context, f file) (listed []file, err error) {
	err = l.persist(ctx, func() (err error) {
		listed, err = f.readList(ctx, l.Store)
		return err
	})
	return listed, err
}

func (l *loader) addToWave(ctx context.Context, part file) error {
	if l.inWave >= waveEvents || len(l.wave) >= cmp.Or(l.waveParts, waveParts) {
		if err := l.loadWave(ctx); err != nil {
			return err
		}
		if err := l.advance(ctx, part.Round-1); err != nil {
			return err
		}
		l.noteProgress()
		l.Progress(Report{Events: l.report.Events + l.events, AsOf: l.report.AsOf})
	}
	l.wave, l.inWave = append(l.wave, part), l.inWave+part.Events
	return nil
}

// advance notes the gaps before the position, since a pass that goes on from there no longer sees them.
func (l *loader) advance(ctx context.Context, round int64) error {
	if err := l.earlier.await(); err != nil {
		return err
	}
	if err := l.checkBreaks(ctx); err != nil {
		return err
	}
	if err := l.noteGaps(ctx); err != nil {
		return err
	}
	_, err := l.change(ctx, &control.AdvanceRestore{Positions: []region.Position{l.position(round)}, From: l.had.From, Retention: l.retention, Trusted: l.had.Trusted, Loaded: true})
	return err
}

func (l *loader) loadWave(ctx context.Context) error {
	sends, ctx := errgroup.WithContext(ctx)
	sends.SetLimit(min(chunksPerNode*len(l.view.Map.Nodes), 64))
	schema := &l.view.Map.Features.Schema
	chunks := chunker{send: func(c *transfer.Chunk) { sends.Go(func() error { return l.Cluster.Import(ctx, c, schema) }) }}
	repeats := sieve{loader: l, keep: chunks.add}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(transfers)
	for _, part := range l.wave {
		reads.Go(func() error {
			if reading.Err() != nil {
				return reading.Err()
			}
			return l.translatePart(reading, part, func(e translated) error { return repeats.add(reading, e, &part) })
		})
	}
	err := reads.Wait()
	if err == nil {
		err = repeats.flush(ctx)
	}
	chunks.flush()
	if err := cmp.Or(sends.Wait(), err); err != nil {
		return err
	}
	l.wave, l.inWave, l.events = nil, 0, l.events+chunks.events
	return nil
}

// A chunker gathers events into chunks, since a following backup's parts may be tiny.
type chunker struct {
	send func(*transfer.Chunk)

	mu     sync.Mutex
	chunk  *transfer.Chunk
	events int64
}

func (c *chunker) add(encoded []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.chunk == nil {
		c.chunk = transfer.NewChunk(chunkBytes / 150)
	}
	c.chunk.Add(encoded)
	c.events++
	if c.chunk.Size() >= chunkBytes {
		c.flush()
	}
}

func (c *chunker) flush() {
	if c.chunk != nil {
		c.send(c.chunk)
	}
	c.chunk = nil
}
