package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"
)

const (
	watchEvery = 2 * time.Second
	// A topic counts as gone after so many looks in a row, since a broker that has just started may not know it.
	goneAfter = 3
	// noteEvery is well within the time after which Kafka drops an offset of a topic that its group doesn't read.
	noteEvery = 10 * time.Minute
)

// topicIDs tell a topic from a later one of the same name. Names and ids are shortened to checksums, to fit in a commit.
type topicIDs map[uint32]uint32

func nameSum(topic string) uint32 { return crc32.ChecksumIEEE([]byte(topic)) }

// differs returns a loss if both know the topic, by different ids.
func (ids topicIDs) differs(others topicIDs, topic string) error {
	if one, other := ids[nameSum(topic)], others[nameSum(topic)]; one != other && one != 0 && other != 0 {
		return lossf("the topic %s was deleted and made again, perhaps before the group had consumed all of it", topic)
	}
	return nil
}

var errNoTopic = errors.New("there is no topic")

// lacks returns an error for the first of some topics that is missing.
func (ids topicIDs) lacks(topics ...string) error {
	for _, topic := range topics {
		if _, exists := ids[nameSum(topic)]; !exists {
			return fmt.Errorf("%w %s", errNoTopic, topic)
		}
	}
	return nil
}

// checkOptions finds a mistake at the start, and not when the first bad record comes.
func (k *connection) checkOptions(ctx context.Context) error {
	if slices.Contains(k.Topics, k.DeadLetters) {
		return fmt.Errorf("the topic %s would get its own bad records again; name another with --dead-letters", k.DeadLetters)
	}
	asking, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	if err := k.client.Ping(asking); err != nil {
		return fmt.Errorf("no broker answered (check --brokers, --kafka-tls and --sasl): %w", err)
	}
	return k.openTopics(ctx)
}

func (k *connection) openTopics(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	if k.topics, err = k.listTopics(ctx, k.Topics...); err != nil {
		return err
	} else if err := k.topics.lacks(k.Topics...); err != nil {
		return err
	}
	if k.letters, err = openDeadLetters(ctx, k); err != nil {
		return fmt.Errorf("the topic %s can't take bad records; make or mend it, or name another with --dead-letters: %w", k.DeadLetters, err)
	}
	return nil
}

// reopenTopics is for a consumer that has run before. Its options are known to be right, so it waits out an outage.
func (k *connection) reopenTopics(ctx context.Context) error {
	for absences := 0; ctx.Err() == nil; _ = pause(ctx, watchEvery) {
		err := k.openTopics(ctx)
		if absences++; !errors.Is(err, errNoTopic) {
			absences = 0
		}
		if err == nil || isRefusal(err) || errors.Is(err, errCompacted) || absences == goneAfter {
			return err
		}
		k.log.Warn("waiting for Kafka, to join the group again", "error", err)
	}
	return context.Cause(ctx)
}

// listTopics leaves out those that don't exist.
func (k *connection) listTopics(ctx context.Context, names ...string) (topicIDs, error) {
	topics, err := k.admin.ListTopics(ctx, names...)
	if err != nil {
		return nil, fmt.Errorf("listing the topics: %w", err)
	}
	ids := topicIDs{}
	for _, name := range names {
		switch topic := topics[name]; {
		case !topics.Has(name):
		case isRefusal(topic.Err):
			return nil, fmt.Errorf("the topic %s: %w", name, topic.Err)
		case topic.ID == [16]byte{}: // brokers before 2.8 give none
			ids[nameSum(name)] = 0
		default:
			ids[nameSum(name)] = crc32.ChecksumIEEE(topic.ID[:])
		}
	}
	return ids, nil
}

var errLettersDeleted = errors.New("the topic of dead letters was deleted")

// watchTopics returns once a topic is gone, or was made again. The client would wait for the former one for ever.
func (k *connection) watchTopics(ctx context.Context) error {
	names := append(slices.Clone(k.Topics), k.DeadLetters)
	known := maps.Clone(k.topics)
	for absences, notedAt := 0, time.Now(); ctx.Err() == nil; _ = pause(ctx, watchEvery) {
		ids, err := k.listTopics(ctx, names...)
		if isRefusal(err) {
			return err
		} else if err != nil {
			continue
		}
		gone := ids.lacks(k.Topics...)
		if gone == nil && ids.lacks(k.DeadLetters) != nil {
			gone = errLettersDeleted
		}
		if absences++; gone == nil {
			absences = 0
		} else if absences == goneAfter {
			return gone
		}
		for _, topic := range names {
			if remade := ids.differs(known, topic); remade != nil && topic == k.DeadLetters {
				return errLettersDeleted
			} else if remade != nil {
				return remade
			}
			known[nameSum(topic)] = cmp.Or(known[nameSum(topic)], ids[nameSum(topic)])
		}
		if k.renewNote(ctx, time.Since(notedAt) >= noteEvery) {
			notedAt = time.Now()
		}
	}
	return nil
}
