package shard

import "time"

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
	// forward is between rounds of delivery while rows may yet be confirmed, or with paceAll between any.
	forward time.Duration
	paceAll bool
	// restPerOffer follows a round, for each shard that it had rows for. That bounds a leader's offers a second.
	restPerOffer time.Duration
}

const (
	// A round of delivery can cost every other shard a write to its log, so rounds are rarer the more shards there are.
	forwardPerShard = 10 * time.Millisecond
	longestForward  = 2 * time.Second
)

// patience is longer in a large cluster, where frames come seldom, and a busy leader reads its many callers unevenly.
func (r *Replica) patience() patience {
	m := r.Node.Map()
	if !m.Large() {
		const confirm = 250 * time.Millisecond
		return patience{
			confirm: confirm, pushConfirmed: pushPatience, pushUnconfirmed: confirm + pushPatience,
			pushAgain: 500 * time.Millisecond, forward: confirm,
		}
	}
	const confirm = 500 * time.Millisecond
	forward := min(max(time.Duration(len(m.Shards))*forwardPerShard, confirm), longestForward)
	return patience{
		confirm: confirm, pushConfirmed: confirm + pushPatience, pushUnconfirmed: confirm + pushPatience,
		stagger: 300 * time.Millisecond, pushAgain: time.Second, forward: forward, paceAll: true,
		restPerOffer: 50 * time.Millisecond,
	}
}
