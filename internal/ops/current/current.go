// Package current is how operators' tools and routes know the cluster: by a map that is proven current, and a time that a majority
// agrees with. They use no other map or clock, since any one node may be behind or cut off, and any one clock may be wrong.
package current

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/server/httpapi"
)

// A Purpose says whose word will do for a map.
type Purpose string

const (
	// ToChange takes the word of the control shard's majority.
	ToChange Purpose = "change"
	// ToRead takes that of every other shard's majority if the control shard has none, so that data can be read in its outage.
	// Such a map has all that is in effect on any shard.
	ToRead Purpose = "read"
	// ToConfirm takes that of every shard but the control shard. One that has lost data gives it only once the map says so.
	ToConfirm Purpose = "confirm"
)

// A Source gives views, or an error that wraps a DeclinedError.
type Source interface {
	// View returns a map that has every change that was confirmed before the call.
	View(context.Context, Purpose) (View, error)
	// Clock is the quick part of View.
	Clock(context.Context) (Clock, error)
}

// A View is a current map, and the cluster's clock.
type View struct {
	Map   *cluster.Map `json:"map"`
	Clock Clock        `json:"now_ms"`
}

// UnmarshalJSON refuses the JSON of some other server, and that of a cluster whose version this build doesn't speak.
func (v *View) UnmarshalJSON(text []byte) error {
	type plain View
	switch err := json.Unmarshal(text, (*plain)(v)); {
	case err != nil:
		return err
	case v.Map == nil || v.Map.Features == nil:
		return errors.New("the answer is not a Velocity node's")
	case v.Map.Active.Retired():
		return v.Map.Active.ErrRetired()
	}
	return nil
}

// A Clock runs on from an agreed time, whatever this machine's own says.
type Clock struct{ agreed, at time.Time }

// NewClock returns a clock that now shows these Unix milliseconds.
func NewClock(agreed int64) Clock { return Clock{time.UnixMilli(agreed).UTC(), time.Now()} }

// Now returns the cluster's time.
func (c Clock) Now() time.Time { return c.At(time.Now()) }

// At returns what the clock shows at a moment that time.Now gave on this machine.
func (c Clock) At(moment time.Time) time.Time { return c.agreed.Add(moment.Sub(c.at)) }

// Millis returns Now in Unix milliseconds.
func (c Clock) Millis() int64 { return c.Now().UnixMilli() }

// MarshalJSON writes Millis.
func (c Clock) MarshalJSON() ([]byte, error) { return json.Marshal(c.Millis()) }

// UnmarshalJSON sets the clock, which is then behind by the time that the message took.
func (c *Clock) UnmarshalJSON(text []byte) error {
	var agreed int64
	err := json.Unmarshal(text, &agreed)
	*c = NewClock(agreed)
	return err
}

// DeclinedError says that a node has no current map or no agreed time, and so has done nothing.
type DeclinedError struct {
	Cause error
	// ClusterID and Others say whom to ask instead.
	ClusterID string
	Others    []string
}

func (d *DeclinedError) Error() string { return d.Cause.Error() }

const askInsteadHeader = "Velocity-Ask-Instead"

// WriteUnavailable answers 503, and if err wraps a DeclinedError says whom to ask instead.
func WriteUnavailable(w http.ResponseWriter, err error) {
	if d, ok := errors.AsType[*DeclinedError](err); ok {
		w.Header().Set(askInsteadHeader, strings.Join(append([]string{d.ClusterID}, d.Others...), " "))
	}
	httpapi.WriteError(w, http.StatusServiceUnavailable, "unavailable", err.Error())
}

// AskInstead reads what WriteUnavailable wrote.
func AskInstead(response *http.Response) (clusterID string, addrs []string, declined bool) {
	words := strings.Fields(response.Header.Get(askInsteadHeader))
	if response.StatusCode != http.StatusServiceUnavailable || len(words) == 0 {
		return "", nil, false
	}
	return words[0], words[1:], true
}
