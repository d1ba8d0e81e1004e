package inspect

import (
	"context"
	"errors"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/replica/entry"
)

// A TailQuery asks for the whole events that a shard has logged after an entry.
type TailQuery struct {
	After     uint64
	Entries   uint64 // the most to read, or zero for all
	Bytes     int    // after which the answer may end, between two entries
	RenewedIn uint32 // as in the current definitions
}

// A TailEnd says how far an answer went.
type TailEnd struct {
	Through uint64 `json:"through"`
	More    bool   `json:"more"`    // the log goes on
	Expired bool   `json:"expired"` // it has let some entries go

	// Declared is that of the feature.Heritage by which the events were read. Once it has risen, old entries may have more to give.
	Declared int `json:"declared,omitempty"`

	First uint64          `json:"first"` // of the entries that the log had throughout
	Last  uint64          `json:"last"`
	Began entry.Signature `json:"began"` // of the query's After
	Ended entry.Signature `json:"ended"` // of Through

	Breaks region.Breaks `json:"breaks,omitempty"` // the shard's, which the map may not have yet
	// CarriedUntil is a log time. Lifetime features need no row from before it, since the log up to Last has later copies of those.
	CarriedUntil int64 `json:"carried_until_ms,omitempty"`
	// KeptFrom is the event time from which a backfill under the present definitions finds every event, if the log has Expired.
	KeptFrom int64 `json:"kept_from_ms,omitempty"`
	// OutlivedBefore is zero, or a time by which a reader must have had all that was logged. Any other may lack events that were pruned.
	OutlivedBefore int64 `json:"outlived_before_ms,omitempty"`
}

// Tail emits the events whose home the shard is, and those that may lack one. Each has a stamp.
func (v View) Tail(ctx context.Context, q TailQuery, emit func(encoded []byte) error) (TailEnd, error) {
	end, pace := TailEnd{Through: max(v.through, q.After), Declared: v.open.Definitions().Declared()}, v.pacer(ctx)
	if q.Entries != 0 && q.After+q.Entries < v.through {
		end.Through, end.More = q.After+q.Entries, true
	}
	size, current := 0, q.After
	var stamped []byte
	err := v.open.DatedRows(q.After+1, min(end.Through, v.through), func(index uint64, logged int64, row *event.Row) error {
		if index != current && size > q.Bytes {
			end.Through, end.More = index-1, true
			return entry.ErrEnough
		}
		current = index
		if err := pace(); err != nil || row.Flags&event.Home == 0 && !row.MayLackHome(q.RenewedIn) {
			return err
		}
		stamped = row.Event.AppendArrived(stamped[:0], entry.Arrival(&row.Event, logged))
		size += len(stamped)
		return emit(stamped)
	})
	if errors.Is(err, entry.ErrEnough) {
		err = nil
	}
	if err == nil && q.After <= v.through {
		end.Began, err = v.open.Sign(q.After)
	}
	if end.Ended = end.Began; err == nil && end.Through > q.After {
		end.Ended, err = v.open.Sign(end.Through)
	}
	end.First, end.Last, end.Expired = v.open.Log.First(), v.through, v.Expired()
	end.Breaks, end.CarriedUntil, end.OutlivedBefore = v.breaks, v.carried, v.outlived.MissedUntil(q.After)
	end.KeptFrom = v.keptFrom
	return end, err
}
