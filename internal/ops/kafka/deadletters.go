package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// timestampHeader has the timestamp of a dead letter's original, in Unix milliseconds.
const timestampHeader = "velocity-timestamp"

// keepForEver are the settings of a topic that deletes nothing by itself.
var keepForEver = map[string]*string{"cleanup.policy": new("delete"), "retention.ms": new("-1"), "retention.bytes": new("-1")}

// UsualDeadLetters names a group's topic for bad records.
func UsualDeadLetters(group string) string { return group + ".dead-letters" }

// millisOf returns a record's timestamp, or for a dead letter that of its original.
func millisOf(r *kgo.Record) int64 {
	for _, h := range r.Headers {
		if h.Key != timestampHeader {
			continue
		}
		if millis, err := strconv.ParseInt(string(h.Value), 10, 64); err == nil {
			return millis
		}
	}
	return r.Timestamp.UnixMilli()
}

// deadLetters is the topic for bad records.
type deadLetters struct {
	topic  string
	client *kgo.Client
	// Unless the topic keeps letters for ever, they are stamped anew, since its retention counts from their timestamps.
	forEver bool
	// A refusal fails all that the client has queued behind it, so only one worker sends at a time.
	turn chan struct{}
}

// openDeadLetters makes the topic if it is missing.
func openDeadLetters(ctx context.Context, k *connection) (*deadLetters, error) {
	d := &deadLetters{topic: k.DeadLetters, client: k.client, forEver: true, turn: make(chan struct{}, 1)}
	switch topics, err := k.admin.ListTopics(ctx, d.topic); {
	case err != nil:
		return nil, err
	case isRefusal(topics[d.topic].Err):
		return nil, topics[d.topic].Err
	case !topics.Has(d.topic):
		const usualReplicas = -1
		if _, err := k.admin.CreateTopic(ctx, 1, usualReplicas, keepForEver, d.topic); !errors.Is(err, kerr.TopicAlreadyExists) {
			return d, err
		}
	}
	err := k.makeLettersLast(ctx)
	if errors.Is(err, errCompacted) {
		return nil, err
	} else if err != nil {
		d.forEver = false
		k.log.Warn("Kafka may delete dead letters before anyone takes them", "topic", d.topic, "cause", err)
	}
	return d, nil
}

var errCompacted = errors.New("it is compacted, so it would keep only the last of each key")

// makeLettersLast returns nil if the topic keeps them for ever. It changes only the group's usual topic,
// and only settings that nobody has chosen for it.
func (k *connection) makeLettersLast(ctx context.Context) error {
	all, err := k.admin.DescribeTopicConfigs(ctx, k.DeadLetters)
	topic, missing := all.On(k.DeadLetters, nil)
	if err := errors.Join(err, missing, topic.Err); err != nil {
		return err
	}
	var changes []kadm.AlterConfig
	for _, setting := range topic.Configs {
		switch wanted := keepForEver[setting.Key]; {
		case wanted == nil || *wanted == setting.MaybeValue():
		case strings.Contains(setting.MaybeValue(), "compact"):
			return errCompacted
		case setting.Source == kmsg.ConfigSourceDynamicTopicConfig || k.DeadLetters != UsualDeadLetters(k.Group):
			err = fmt.Errorf("its %s is %s", setting.Key, setting.MaybeValue())
		default:
			changes = append(changes, kadm.AlterConfig{Name: setting.Key, Value: wanted})
		}
	}
	if err != nil || changes == nil {
		return err
	}
	replies, err := k.admin.AlterTopicConfigs(ctx, changes, k.DeadLetters)
	reply, missing := replies.On(k.DeadLetters, nil)
	return errors.Join(err, missing, reply.Err)
}

// A letter is a bad record, and what is wrong with it.
type letter struct {
	original *kgo.Record
	mistake  string
}

// The forms of a letter. Each leaves out more of its original, for a topic that refuses the one before.
const (
	whole = iota
	stampedAnew
	onlyValue // without its key and headers
	onlySource
)

// record returns a copy that can be consumed in the original's place.
func (d *deadLetters) record(l letter, form int) *kgo.Record {
	from := l.original
	r := &kgo.Record{Topic: d.topic, Key: from.Key, Value: from.Value, Timestamp: from.Timestamp, Headers: slices.Clip(from.Headers)}
	source := fmt.Appendf(nil, "%s/%d/%d", from.Topic, from.Partition, from.Offset)
	if form >= stampedAnew || !d.forEver {
		r.Timestamp = time.Now()
	}
	if form >= onlyValue {
		r.Key, r.Headers = source, nil
	}
	if form >= onlySource {
		r.Value = nil
	}
	r.Headers = append(r.Headers,
		kgo.RecordHeader{Key: "velocity-source", Value: source},
		kgo.RecordHeader{Key: "velocity-error", Value: []byte(l.mistake)},
		kgo.RecordHeader{Key: timestampHeader, Value: strconv.AppendInt(nil, millisOf(from), 10)})
	return r
}

// send returns once Kafka has the letters, each in the fullest form that it takes.
func (d *deadLetters) send(ctx context.Context, letters []letter) error {
	if len(letters) == 0 {
		return nil
	}
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	results := make([]func() error, len(letters))
	for i, l := range letters {
		results[i] = d.produce(ctx, d.record(l, whole))
	}
	failures := make([]error, len(letters))
	for i, result := range results {
		failures[i] = result()
	}
	for i, err := range failures {
		for form := whole; form <= onlySource && refusesForm(err); form++ { // it may only have shared a batch with a refused one
			err = d.produce(ctx, d.record(letters[i], form))()
		}
		if errors.Is(err, kerr.UnknownTopicOrPartition) || errors.Is(err, kerr.UnknownTopicID) {
			return errLettersDeleted
		} else if err != nil {
			return fmt.Errorf("the topic %s didn't take a bad record: %w", d.topic, err)
		}
	}
	return nil
}

func refusesForm(err error) bool {
	return errors.Is(err, kerr.MessageTooLarge) || errors.Is(err, kerr.RecordListTooLarge) ||
		errors.Is(err, kerr.InvalidTimestamp) || errors.Is(err, kerr.InvalidRecord)
}

// produce returns a wait that ends with ctx. The client's own lasts until a broker answers, once the record has been sent.
func (d *deadLetters) produce(ctx context.Context, r *kgo.Record) (wait func() error) {
	result := make(chan error, 1)
	d.client.Produce(ctx, r, func(_ *kgo.Record, err error) { result <- err })
	return func() error {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
