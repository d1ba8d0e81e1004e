package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/model/cluster"
)

// copyAgainAfter follows a failure to copy a note to the cluster, as without a control majority.
const copyAgainAfter = 10 * time.Second

// usualNoteRoom is how many ids always fit in 4,096 bytes, the default of the brokers' offset.metadata.max.bytes.
const usualNoteRoom = 170

// Kafka deletes a topic's offsets with it, so the group would take its successor for a topic that it has yet to begin.
// The ids of its topics are therefore noted elsewhere: as the metadata of an offset in the topic of dead letters.
// That expires with the group, so the cluster's map has a copy.

// notedTopics also returns the group's offsets, as they were with that note.
func (k *connection) notedTopics(ctx context.Context) (topicIDs, kadm.OffsetResponses, error) {
	offsets, err := k.admin.FetchOffsets(ctx, k.Group)
	if err != nil {
		return nil, nil, fmt.Errorf("fetching the offsets of the group %s: %w", k.Group, err)
	}
	var noted topicIDs
	if note, _ := offsets.Lookup(k.DeadLetters, 0); json.Unmarshal([]byte(note.Metadata), &noted) != nil || noted == nil {
		noted = topicIDs{}
	}
	return noted, offsets, nil
}

// noteTopics stores a note again, with the present ids of some topics. It fills in the others too,
// since a member that noted those in the same moment would otherwise have them dropped.
func (k *connection) noteTopics(ctx context.Context, noted topicIDs, topics []string) error {
	for _, topic := range k.Topics {
		noted[nameSum(topic)] = cmp.Or(k.lastConsumed(noted, topic)[nameSum(topic)], k.topics[nameSum(topic)])
	}
	for _, topic := range topics {
		noted[nameSum(topic)] = k.topics[nameSum(topic)]
	}
	if err := k.storeNote(ctx, noted); err != nil {
		return fmt.Errorf("noting the topics' ids in an offset of %s, which takes the right to read it: %w", k.DeadLetters, err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, topic := range topics {
		k.noted = k.noted.With(cluster.Topics{{Reader: k.reader(topic), ID: k.topics[nameSum(topic)]}})
	}
	return nil
}

// storeNote commits as many ids as the brokers take. The others are left to the cluster's copy.
func (k *connection) storeNote(ctx context.Context, noted topicIDs) error {
	for {
		k.mu.Lock()
		room := k.noteRoom
		k.mu.Unlock()
		note, _ := json.Marshal(noted.atMost(room, k.topics)) // it holds only numbers
		withNote := kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
			request.Topics[0].Partitions[0].Metadata = new(string(note))
			return nil
		})
		err := k.commit(withNote, map[string]map[int32]kgo.EpochOffset{k.DeadLetters: {0: {Epoch: -1}}})
		if room == 0 || !errors.Is(err, kerr.OffsetMetadataTooLarge) {
			return err
		}
		k.mu.Lock()
		k.noteRoom = room / 2
		k.mu.Unlock()
	}
}

// atMost returns so many of the ids, first those of the topics that are being read. Members that read the same choose the same.
func (ids topicIDs) atMost(room int, read topicIDs) topicIDs {
	kept := topicIDs{}
	for _, sum := range append(slices.Sorted(maps.Keys(read)), slices.Sorted(maps.Keys(ids))...) {
		if len(kept) < room {
			kept[sum] = ids[sum]
		}
	}
	return kept
}

// renewNote stores the note again if that is due, or if another member has put a former id back in it. It reports whether it did.
func (k *connection) renewNote(ctx context.Context, due bool) bool {
	k.mu.Lock()
	own := slices.DeleteFunc(slices.Clone(k.Topics), func(topic string) bool { return k.noted.IDFor(k.reader(topic)) == 0 })
	room := k.noteRoom
	k.mu.Unlock()
	noted, _, err := k.notedTopics(ctx)
	undone := slices.ContainsFunc(own, func(topic string) bool {
		id, has := noted[nameSum(topic)]
		return id != k.topics[nameSum(topic)] && (has || len(noted) < room)
	})
	return err == nil && (due || undone) && k.noteTopics(ctx, noted, own) == nil
}

// reader names the group's reading of a topic. Other brokers may have a group and a topic of the same names.
func (o *Kafka) reader(topic string) uint32 {
	return nameSum(fmt.Sprintln(slices.Sorted(slices.Values(o.Brokers)), o.Group, topic))
}

// lastConsumed returns the id by which the group knows a topic. Kafka's note is never the older one.
func (k *connection) lastConsumed(noted topicIDs, topic string) topicIDs {
	return topicIDs{nameSum(topic): cmp.Or(noted[nameSum(topic)], k.latestMap().Topics.IDFor(k.reader(topic)))}
}

// checkRoomForID returns a loss if a topic may only seem new to the group, since the cluster has dropped its former id.
func (k *connection) checkRoomForID(noted topicIDs, topic string) error {
	if sum, all := nameSum(topic), k.latestMap().Topics; all.Full() && k.topics[sum] != 0 && k.lastConsumed(noted, topic)[sum] == 0 {
		return lossf("the topic %s is new to the group, or was deleted and made again: the cluster keeps only the latest %d topics' ids", topic, len(all))
	}
	return nil
}

// copyNotes gives the cluster the ids that this member has noted. No record waits for that.
func (k *connection) copyNotes(ctx context.Context, send func(context.Context, cluster.Topics) error) {
	var copied cluster.Topics
	for pause(ctx, retryPause) == nil {
		k.mu.Lock()
		noted := k.noted
		k.mu.Unlock()
		if slices.Equal(noted, copied) {
			continue
		}
		if send(ctx, noted) == nil {
			copied = noted
		} else {
			_ = pause(ctx, copyAgainAfter) // the next turn notices the end
		}
	}
}
