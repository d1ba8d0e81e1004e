package kafka

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// errNoLeader ends a membership. The next one polls nothing from that partition, so the others needn't wait for its holes.
var errNoLeader = errors.New("has no leader")

// unchecked has the end of each partition's last hole that may be a loss.
type unchecked map[partition]int64

// checkHoles tells aborted transactions, which are still in their partitions, from what compaction has deleted.
// It reads them all at once, without isolation. That takes another client.
func (k *connection) checkHoles(ctx context.Context, holes []hole) error {
	starts, left := assignment{}, unchecked{}
	for _, h := range holes {
		if k.SkipDeleted || h.to <= k.wholeUntil[h.partition] {
			continue
		}
		if starts[h.topic] == nil {
			starts[h.topic] = map[int32]kgo.Offset{}
		}
		if _, begun := left[h.partition]; !begun {
			starts[h.topic][h.number], k.wholeUntil[h.partition] = kgo.NoResetOffset().At(h.from).WithEpoch(-1), h.from
		}
		left[h.partition] = h.to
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

// readUncommitted polls once, and deletes the partitions that prove whole. It looks past their holes as far as the fetch goes.
func (k *connection) readUncommitted(ctx context.Context, reader *kgo.Client, left unchecked) error {
	asking, cancel := context.WithTimeout(ctx, watchEvery)
	defer cancel()
	fetches := reader.PollFetches(asking)
	if ctx.Err() == nil && errors.Is(fetches.Err0(), context.DeadlineExceeded) && fetches.Empty() {
		for p := range left {
			if _, _, err := k.client.PartitionLeader(p.topic, p.number); err != nil {
				return fmt.Errorf("%s %w: %w", p, errNoLeader, err)
			}
		}
		k.log.Warn("waiting for Kafka to show whether some records were aborted or deleted", "partitions", len(left))
		return reader.UpdateSeedBrokers(k.seedsFor(left)...)
	}
	if err := k.checkFetches(ctx, fetches); err != nil {
		return err
	}
	for r := range fetches.RecordsAll() {
		p := partitionOf(r)
		if next := k.wholeUntil[p]; r.Offset == next {
			k.wholeUntil[p]++
		} else if next < left[p] {
			return lossf("compaction has deleted offset %d of %s, which the group hadn't consumed", next, p)
		}
	}
	whole := map[string][]int32{}
	for p, end := range left {
		if k.wholeUntil[p] >= end {
			whole[p.topic] = append(whole[p.topic], p.number)
			delete(left, p)
		}
	}
	reader.PauseFetchPartitions(whole)
	return nil
}

// seedsFor returns the addresses of some partitions' leaders, if it knows any. Those of --brokers may be long gone.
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

// reachedBrokers keeps the addresses that a client has connected to.
type reachedBrokers struct {
	addrs sync.Map // by the broker's id
}

var _ kgo.HookBrokerConnect = (*reachedBrokers)(nil)

func (r *reachedBrokers) OnBrokerConnect(broker kgo.BrokerMetadata, _ time.Duration, _ net.Conn, err error) {
	if err == nil {
		r.addrs.Store(broker.NodeID, net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port))))
	}
}
