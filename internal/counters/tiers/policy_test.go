package tiers

import (
	"math"
	"slices"
	"testing"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/ribbon"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
)

// A dryRun takes the real policy through a full-sized shard's life, with tiers that have sizes and no contents.
type dryRun struct {
	Policy
	set            Set
	added, written int64          // ids
	credit         int64          // the ids that merges may still write
	guests         [stays]float64 // for each event
}

const (
	foldEvery                        = 30 * feature.Second
	usualRate, burstRate, mergedRate = 55_000, 500_000, 3_000_000 // a second
)

func (d *dryRun) fold(now, count int64) {
	const entries = 1500
	through := uint64((now-start)/foldEvery+1) * entries
	info := d.set.Next(Info{After: through - entries, Through: through, First: now - feature.Day, Last: now})
	t := &Tier{Info: info, counts: Counts{Keys: count, Entries: count}}
	t.Departures = Departures{ShortStay: now + 50*feature.Hour, MediumStay: now + 338*feature.Hour}
	for stay, share := range d.guests {
		more := Counts{Keys: int64(share * float64(count))}
		more.Entries, more.ByStay[stay] = more.Keys, more.Keys
		t.counts.add(more)
	}
	t.layout = newLayout(info, t.counts, 1, ribbon.MostPlanes)
	t.files = []*file{{pages: t.pages, shape: t.filter}}
	d.set = append(slices.Clip(d.set), t.retained()).Unexpired(through - min(through, uint64(62*feature.Day/foldEvery*entries)))
	d.added, d.written = d.added+t.counts.Keys, d.written+t.counts.Keys
}

func (d *dryRun) mergeForOneFold() {
	for d.credit = min(d.credit, 0) + mergedRate*foldEvery/feature.Second; d.credit > 0; {
		m := d.Due(d.set)
		if m == nil {
			return
		}
		merged, sources := m.begin()
		var all Counts
		for _, t := range sources {
			all.add(t.counts.without(m.info.Departures.gone(m.horizon)))
		}
		parts := int64(merged.parts)
		count := all.Keys / parts
		merged.counts.add(Counts{Keys: count, Entries: count, ByStay: [stays]int64{0, all.ByStay[ShortStay] / parts, all.ByStay[MediumStay] / parts}})
		merged.files = append(merged.files, &file{pages: merged.pages, shape: merged.filter})
		d.set, d.written, d.credit = d.set.Replacing(m.Replaced, merged.before(sources)), d.written+count, d.credit-count
	}
}

// cost returns the filters that a new id asks, how often it reads the disk, and the filters' memory.
func (d *dryRun) cost(now int64) (probes, reads, memory float64) {
	const crowding = 0.0002 // as measured
	plan := d.Plan(d.set)
	for i, t := range d.set {
		memory += float64(int64(plan[i]) * t.filter.PlaneBytes())
		if files := float64(len(t.present())); t.mayMeet(&ids.Need{First: now - d.idMemory, Last: now + d.idMemory}) {
			share := files / float64(t.parts)
			probes, reads = probes+share, reads+share*(math.Exp2(-float64(plan[i])/files)+crowding)
		}
	}
	return probes, reads, memory
}

type tally struct{ sum, most, count float64 }

func (t *tally) add(x float64) { *t = tally{t.sum + x, max(t.most, x), t.count + 1} }

func TestAHundredDaysAtFullSizeWithADailyBurst(t *testing.T) {
	d := &dryRun{Policy: NewPolicy(featurefile.Reference(), 1<<40)}
	var probes, reads, memory, files, disk, manifest tally
	const daily = usualRate*(86_400-1800) + burstRate*1800
	for now := int64(start); now < start+100*feature.Day; now += foldEvery {
		rate := int64(usualRate)
		if now%feature.Day < 30*feature.Minute {
			rate = burstRate
		}
		d.fold(now, rate*foldEvery/feature.Second)
		d.mergeForOneFold()
		if now < start+65*feature.Day || now/foldEvery%7 != 0 {
			continue
		}
		p, r, m := d.cost(now)
		count, bytes := d.set.Disk()
		probes.add(p)
		reads.add(100 * r)
		memory.add(m / (31 * daily))
		files.add(float64(count))
		disk.add(float64(bytes) / (62 * daily))
	}
	manifest.add(float64(len(d.set.Encode())))
	writes := float64(d.written) / float64(d.added)
	for _, figure := range []struct {
		name string
		tally
		limit float64
	}{
		{"filters that an id asks", probes, 28}, {"% of new ids that read", reads, 4}, {"bytes of RAM for an id of 31 days", memory, 1.3},
		{"files", files, 6000}, {"bytes of disk for an id of 62 days", disk, 12}, {"bytes of the manifest", manifest, 64 << 10},
		{"times that an id is written", tally{writes, writes, 1}, 9},
	} {
		t.Logf("%s: %.2f on average, and at most %.2f", figure.name, figure.sum/figure.count, figure.most)
		if figure.most > figure.limit {
			t.Errorf("that is over %v", figure.limit)
		}
	}
}

// The guests are those that columns.BenchmarkRetention counts.
func TestGuestsIDsTakeLittleRoomForAHundredDays(t *testing.T) {
	runWithGuests(t, 3, [stays]float64{ShortStay: 1.43, MediumStay: 0.18})
	runWithGuests(t, 10, [stays]float64{ShortStay: 2.87, MediumStay: 0.24})
}

func runWithGuests(t *testing.T, shards int64, guests [stays]float64) {
	t.Helper()
	count := usualRate / shards * foldEvery / feature.Second
	d := &dryRun{Policy: NewPolicy(featurefile.Reference(), 1<<40), guests: guests}
	var disk, memory tally
	for d.Horizon = start; d.Horizon < start+100*feature.Day; d.Horizon += foldEvery {
		d.fold(d.Horizon, count)
		d.mergeForOneFold()
		if d.Horizon > start+65*feature.Day {
			_, bytes := d.set.Disk()
			_, _, filters := d.cost(d.Horizon)
			disk.add(float64(bytes) / float64(62*feature.Day/foldEvery*count))
			memory.add(filters / float64(31*feature.Day/foldEvery*count))
		}
	}
	t.Logf("on %d shards an event takes %.1f bytes of disk and %.2f of RAM, and at most %.1f and %.2f; an id is written %.2f times",
		shards, disk.sum/disk.count, memory.sum/memory.count, disk.most, memory.most, float64(d.written)/float64(d.added))
	if disk.most > 17 || memory.most > 2.2 {
		t.Error("that is too much")
	}
}

func TestNoTierFromBeforeABackfillIsMergedWithItsRows(t *testing.T) {
	d := &dryRun{Policy: NewPolicy(featurefile.Reference(), 1<<40)}
	d.unfilled = []uint32{2}
	for n := range int64(100) {
		d.fold(start+n*foldEvery, 1000)
		d.set[len(d.set)-1].Version = 1 + uint32(min(n/10, 1))
		d.mergeForOneFold()
	}
	earlier := func() (keys int64) {
		for _, t := range d.set {
			if t.Version == 1 {
				keys += t.counts.Keys
			}
		}
		return keys
	}
	if earlier() != 10*1000 {
		t.Errorf("%d of the earlier ids are apart from the backfill's", earlier())
	}
	d.unfilled = nil
	d.fold(start+d.Period, 1000)
	d.mergeForOneFold()
	if earlier() != 0 {
		t.Error("they stay apart once it has ended")
	}
}
