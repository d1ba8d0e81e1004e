package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/twmb/franz-go/pkg/kgo"
)

// errNoLeader ends a membership. The next one polls nothing from that partition, so the others needn't wait for its holes.
var errNoLeader = errors.New("has no leader")

// A hole is offsets that a poll stepped over.
type hole struct {
	partition
	span
	fetch    int // the partition's count of fetches, once that was polled
	trail    *trail
	furthest int64 // the trail's, then
}

// A peek is a reading of some offsets without isolation, which also has aborted transactions. What it has was there at any
// earlier fetch. It says nothing of a later one, since compaction goes on.
type peek struct {
	span
	fetch   int    // the partition's count of fetches before it began
	deleted []span // what it lacks
}

// A fetchCounter counts a connection's fetches.
type fetchCounter struct{ k *connection }

var _ kgo.HookFetchBatchRead = fetchCounter{}

func (c fetchCounter) OnFetchBatchRead(_ kgo.BrokerMetadata, topic string, number int32, _ kgo.FetchBatchMetrics) {
	c.k.mu.Lock()
	defer c.k.mu.Unlock()
	c.k.fetches[partition{topic, number}]++
}

// checkHoles tells aborted transactions, which are still in their partitions, from what compaction has deleted.
func (k *connection) checkHoles(ctx context.Context, holes []hole) error {
	if err := k.peekAt(ctx, holes); err != nil {
		return err
	}
	skipped := map[partition]bool{}
	for _, h := range holes {
		for _, gone := range k.peeks[h.partition].within(h.span) {
			if gone.from < h.furthest {
				k.warnOfReplay(h.partition, h.trail, gone.from, "consuming records again, but compaction has deleted some")
			}
			if gone.to <= h.furthest || skipped[h.partition] {
				continue
			}
			lost := lossf("compaction has deleted offset %d of %s, which the group hadn't consumed", max(gone.from, h.furthest), h.partition)
			if err := k.skipIfAllowed(lost); err != nil {
				return err
			}
			skipped[h.partition] = true
		}
	}
	return nil
}

// within returns what is deleted of some offsets.
func (p *peek) within(s span) (deleted []span) {
	first := sort.Search(len(p.deleted), func(i int) bool { return p.deleted[i].to > s.from })
	for _, gone := range p.deleted[first:] {
		if gone.from >= s.to {
			break
		}
		deleted = append(deleted, span{max(gone.from, s.from), min(gone.to, s.to)})
	}
	return deleted
}

// unchecked has the end of each partition's last hole.
type unchecked map[partition]int64

// peekAt gives each hole's partition a peek that covers it. It reads them all at once, which takes another client.
func (k *connection) peekAt(ctx context.Context, holes []hole) error {
	first, left := map[partition]hole{}, unchecked{}
	for _, h := range slices.Backward(holes) {
		first[h.partition], left[h.partition] = h, max(left[h.partition], h.to)
	}
	starts := assignment{}
	for p, h := range first {
		if last := k.peeks[p]; last != nil && last.fetch == h.fetch && last.from <= h.from && left[p] <= last.to {
			delete(left, p)
			continue
		}
		if starts[p.topic] == nil {
			starts[p.topic] = map[int32]kgo.Offset{}
		}
		starts[p.topic][p.number] = kgo.NoResetOffset().At(h.from).WithEpoch(-1)
		k.peeks[p] = &peek{span: span{h.from, h.from}, fetch: h.fetch}
	}
	if len(left) == 0 {
		return nil
	}
	reader, err := kgo.NewClient(k.clientOptions(kgo.SeedBrokers(k.seedsFor(left)...), kgo.WithContext(ctx),
		kgo.MetadataMinAge(watchEvery/2), kgo.DisableFetchSessions(), kgo.ConsumePartitions(starts))...)
	if err != nil {
		return err
	}
	defer reader.Close()
	for len(left) > 0 && err == nil {
		err = k.readUncommitted(ctx, reader, left)
	}
	return err
}

// readUncommitted polls once, and deletes the partitions that it has read far enough. It looks past their holes as far as the fetch goes.
func (k *connection) readUncommitted(ctx context.Context, reader *kgo.Client, left unchecked) error {
	asking, cancel := context.WithTimeout(ctx, watchEvery)
	defer cancel()
	fetches := reader.PollFetches(asking)
	if ctx.Err() == nil && errors.Is(fetches.Err0(), context.DeadlineExceeded) && fetches.Empty() {
		if err := k.checkCanCome(ctx, left); err != nil {
			return err
		}
		k.log.Warn("waiting for Kafka to show whether some records were aborted or deleted", "partitions", len(left))
		return reader.UpdateSeedBrokers(k.seedsFor(left)...)
	}
	if err := k.checkFetches(ctx, fetches); err != nil {
		return err
	}
	for r := range fetches.RecordsAll() {
		seen := k.peeks[partitionOf(r)]
		if r.Offset > seen.to {
			seen.deleted = append(seen.deleted, span{seen.to, r.Offset})
		}
		seen.to = r.Offset + 1
	}
	whole := map[string][]int32{}
	for p, end := range left {
		if k.peeks[p].to >= end {
			whole[p.topic] = append(whole[p.topic], p.number)
			delete(left, p)
		}
	}
	reader.PauseFetchPartitions(whole)
	return nil
}

// checkCanCome fails if a peek waits in vain: a partition has no leader, or has lost the record after its hole.
func (k *connection) checkCanCome(ctx context.Context, left unchecked) error {
	topics := map[string]bool{}
	for p := range left {
		if _, _, err := k.client.PartitionLeader(p.topic, p.number); err != nil {
			return fmt.Errorf("%s %w: %w", p, errNoLeader, err)
		}
		topics[p.topic] = true
	}
	ctx, cancel := context.WithTimeout(ctx, watchEvery)
	defer cancel()
	ends, _ := k.admin.ListEndOffsets(ctx, slices.Collect(maps.Keys(topics))...) // the next wait asks again
	for p, needed := range left {
		if end, listed := ends.Lookup(p.topic, p.number); listed && end.Err == nil && end.Offset <= needed {
			return endLost(p, end.Offset)
		}
	}
	return nil
}

// seedsFor returns the addresses of some partitions' leaders, if it knows any.
func (k *connection) seedsFor(partitions unchecked) (seeds []string) {
	for p := range partitions {
		leader, _, _ := k.client.PartitionLeader(p.topic, p.number) // or else the last one
		if addr, known := k.reached.addrs.Load(leader); known && !slices.Contains(seeds, addr.(string)) {
			seeds = append(seeds, addr.(string))
		}
	}
	if seeds == nil {
		return k.Brokers
	}
	return seeds
}
