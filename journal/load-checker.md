# Checking answers under load

The generator must judge a million answers a second, in bounded memory, on a cluster that may hold 30 million preloaded cards and
any number of earlier runs. A key with unknown history has no upper bound, and its lower bound says little.

## History

| option | why not, or why |
| --- | --- |
| Read each key before the run | An extra read for each key warms the cold keys that the run is meant to time. The history also leaves its windows at unknown times |
| Learn the history from a key's first answer | Most keys get only one answer, which is then trusted. A second generator on the same keys would cause false alarms |
| Give every key a namespace for the run | Exact, but never touches preloaded state |
| **Give only the tracked keys a namespace** | Exact on those, beside other runs too, while all other keys reach the history |

None of the first three was built. The chosen one leaves preloaded keys unchecked, so they get a bound that needs no record: the
preload is known to put one event on each card. The namespace doesn't come from the seed, or a repeated seed would meet its own history.

## Bounds without a list of events

Recounting a key's events is quadratic on a hot key. Instead each counter has buckets with two totals, sent and acknowledged. The lower
bound is needed as of the request's start, but the window is known only from the reply's `as_of`, so it is noted for two windows: the
present one and the next. A later `as_of` leaves only the scored event as the lower bound.

At first every answer walked the counter's buckets. At 1,050,000 events/s with a hot key and no cluster, that was 25% of the profile.
Keeping the sums of long lists brought it to 15%. Generating, checking and recording then took about 5 cores and 630 MB.

The pacer first had a thread of its own. Lateness at p99 with and without that was lost in the noise of a busy machine (0.9 to 37 ms
against 0.5 to 9 ms), so the simpler form stayed.

## HTTP

The driver writes HTTP/1.1 by hand, one request at a time on each connection, and allocates nothing. Against a canned responder on a busy
machine, 165,000 requests/s took 7.6 cores, 41% of that in system calls. A table of reply words for each of the 768 connections was
always out of cache; without it the figure was about 6.5 cores.

## Found on the way

- The audit after a first load differed, and preloaded cards read 1 instead of 2 once a node had been rebuilt: a new cluster's
  first log entries had been deleted. Only the bound on preloaded cards saw it in live answers.
- With the default `--close-after` of a minute, no bucket of a one-minute window is ever closed, so the benchmark uses 10 s.
- The floor's journal, written in one piece, was cached in large folios, and `/proc` then reported 6,000 to 7,200 bytes written for an
  event at 50,000 events/s. Written page by page it reports about 1,000. Latency didn't differ measurably.
