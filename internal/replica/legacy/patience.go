package legacy

import (
	"time"

	"example.com/velocity/internal/replica/delivery"
)

// A patience is how long a replica waits before it does work that makes up for another's. All of it adds to the load
// that made the other late, so with less patience a slow cluster would make itself slower still.
type patience struct {
	// confirm is for a row's confirmation, which saves logging it whole and forwarding it.
	confirm time.Duration
	// A follower pushes only the rows that the leader, who normally got them too, has had time to order.
	pushConfirmed, pushUnconfirmed time.Duration
	// stagger is added for all followers but one, so that the leader isn't sent each row twice.
	stagger   time.Duration
	pushAgain time.Duration
}

func (r *Path) patience() patience {
	m := r.Node.Map()
	confirm := delivery.ConfirmationWait(m)
	if !m.Large() {
		return patience{confirm: confirm, pushConfirmed: pushPatience, pushUnconfirmed: confirm + pushPatience, pushAgain: 500 * time.Millisecond}
	}
	return patience{
		confirm: confirm, pushConfirmed: confirm + pushPatience, pushUnconfirmed: confirm + pushPatience,
		stagger: 300 * time.Millisecond, pushAgain: time.Second,
	}
}
