package inspect

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/velocity/internal/counters/highest"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
)

// A keyName is what only an event of a key can tell, since the runs have just a hash.
type keyName struct {
	text  []string
	route uint64
}

// A naming seeks one event for each of some keys.
type naming struct {
	View
	group  *feature.Group
	wanted map[event.Hash]bool
	names  map[event.Hash]keyName
	step   func() error
}

// nameKeys looks in the cheapest places first. Its last resort is the whole log, where late and imported events may be anywhere.
func (v View) nameKeys(ctx context.Context, group *feature.Group, keys []highest.Key) (map[event.Hash]keyName, error) {
	n := naming{v, group, map[event.Hash]bool{}, map[event.Hash]keyName{}, v.pacer(ctx)}
	for _, key := range keys {
		n.wanted[key.Hash] = true
	}
	keys = slices.SortedFunc(slices.Values(keys), func(a, b highest.Key) int { return cmp.Compare(a.Newest, b.Newest) })
	for _, look := range []func(context.Context, []highest.Key) error{
		n.byInverse, n.inTail, n.near(feature.Second / 10), n.near(5 * feature.Second), n.anywhere,
	} {
		if keys = slices.DeleteFunc(keys, func(key highest.Key) bool { return !n.wanted[key.Hash] }); len(keys) == 0 {
			break
		} else if err := look(ctx, keys); err != nil && !errors.Is(err, entry.ErrEnough) {
			return nil, err
		}
	}
	return n.names, nil
}

// note names an event's key if that is wanted, and hasn't been erased since. It returns entry.ErrEnough after the last.
func (n *naming) note(e *event.Event) error {
	rules := n.snapshot.Rules.For(e)
	if shape, key := rules.Key(n.group.Slot, e); shape != nil && n.wanted[key] && rules.Erasures.Fields(e)&n.group.ByMask == 0 {
		n.names[key] = keyName{n.group.KeyText(e), n.group.Route(e).Hi}
		if delete(n.wanted, key); len(n.wanted) == 0 {
			return entry.ErrEnough
		}
	}
	return n.step()
}

// byInverse works out keys of one identifier from their hashes. The result is wrong for a key that has been used again after
// its erasure, so once there is any erasure, the log's index must bear it out.
func (n *naming) byInverse(ctx context.Context, keys []highest.Key) error {
	rules, field := n.snapshot.Rules, n.group.By[0]
	if kind := rules.Defs.Fields[field].Type; len(n.group.By) > 1 || kind == feature.Integer || kind == feature.Label {
		return nil
	}
	for _, key := range keys {
		var b event.Builder
		var guess event.Event
		b.SetIdentifier(field, n.group.DigestIn(key.Hash))
		err := guess.Decode(b.Append(nil, n.open.Hasher, event.Head{Version: rules.Defs.Version}))
		if err == nil && rules.Erasures == nil {
			err = n.note(&guess)
		} else if err == nil {
			err = n.rowsOfKey(ctx, &guess, n.group.ByMask, n.since(key.Newest), func(_ uint64, _ int64, row *event.Row) error {
				return n.noteUntil(key, row)
			})
		}
		if err != nil && !errors.Is(err, entry.ErrEnough) {
			return err
		}
	}
	return nil
}

// noteUntil is note, and also returns entry.ErrEnough once one key has its name.
func (n *naming) noteUntil(key highest.Key, row *event.Row) error {
	if err := n.note(&row.Event); err != nil || n.wanted[key.Hash] {
		return err
	}
	return entry.ErrEnough
}

// since returns the entries that may have an event of some time.
func (n *naming) since(time int64) shardlog.Span {
	return shardlog.Span{From: n.open.LastBefore(time-loggedEarly, 0, n.through) + 1, To: n.through}
}

// inTail reads the entries that have been applied, and have yet to be saved.
func (n *naming) inTail(context.Context, []highest.Key) error {
	for index, rows := range stream.Rows(n.tail...) {
		if index <= n.through {
			continue
		}
		if err := event.EachRow(rows, func(row *event.Row) error { return n.note(&row.Event) }); err != nil {
			return err
		}
	}
	return nil
}

// near reads what was logged around the time of each key's newest event, which is where a live one lies.
func (n *naming) near(slack int64) func(context.Context, []highest.Key) error {
	return func(_ context.Context, keys []highest.Key) error {
		var read uint64
		for _, key := range keys {
			if !n.wanted[key.Hash] {
				continue
			}
			read = n.open.LastBefore(key.Newest-slack, read, n.through)
			last := min(n.open.LastBefore(key.Newest+slack, read, n.through)+1, n.through)
			err := n.open.Rows(read+1, last, func(index uint64, row *event.Row) error {
				read = index - 1
				return n.noteUntil(key, row)
			})
			if err == nil {
				read = last
			} else if !errors.Is(err, entry.ErrEnough) {
				return err
			}
		}
		return nil
	}
}

// anywhere starts where the first of the keys' newest events can be, and reads the earlier entries last.
func (n *naming) anywhere(_ context.Context, keys []highest.Key) error {
	likely := n.since(keys[0].Newest)
	for _, span := range []shardlog.Span{likely, {From: 1, To: likely.From - 1}} {
		all := func([]byte) (bool, error) { return true, nil }
		if err := n.open.RowsIf(all, span.From, span.To, func(_ uint64, row *event.Row) error { return n.note(&row.Event) }); err != nil {
			return err
		}
	}
	return nil
}
