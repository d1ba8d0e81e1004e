# The status page: where to measure, and what it may claim

**Problem.** A Go client coordinates by itself, so no node sees its requests whole, and the request metrics are empty under `velocity load`.

**Counting.** An event reaches up to 15 replicas, but has one home shard, which is its first part. So a session looks at one flag of each
call, and adds up once for each frame. The cluster's sum is divided by the replicas that reported for the average shard: dividing by the
seats would show a third of the traffic vanishing when a node dies. A counter for each shard would be exact, but takes an atomic
addition for each shard in a frame, and wasn't tried.

**A wrong guess.** I took frame-to-reply time to show overload. On a starved machine, with `velocity load` reporting nearly every answer flagged
at its 1 s timeout, the page showed a median of 10 ms and said that answers stay exact. The wait was before the frames were read. Nodes now
also count calls whose `as_of` is over 0.5 s old when read, and the page's verdict turns red on them. That depends on the caller's clock,
so it is a threshold and not a plot.

**Gathering.** A browser can't ask other nodes, since they refuse other origins. Sampling all the time would give a new tab a history, but
would cost nodes² requests. So the page's node asks on demand, and the tab keeps the history.

**A bug.** Each round replaced any element that differed from a fresh one. The screenshot tool adds a style to inputs, as password managers
add attributes, so the look-up box lost its text. It is now rebuilt only when the definitions change.
