# Keeping a row only while something needs it

## The problem

Every shard that an event touched kept it for the longest retention of any feature: 62 days, also where it counted only on an IP's hour. On ten shards that is 4.1 rows an event,
so ten times the disks held only 2.4 times the history.

## Options

The rows are an average over 62 days, by arithmetic, for the reference features on ten shards. Guests are needed for 1 day on an IP, 2 on a device or an email, and 14 for an auth on a device and merchant.

| option | rows an event | why, or why not |
| --- | --- | --- |
| A file for each class of retention, by family, so that expiry is an unlink | 1.26 | Not built. Every read would join several files, a single old entry would cost several reads, and a class would be fixed by the features of its day |
| The same, with slim guests | about 1.15 in bytes | Slim guests can't stand in for a home whose disks were lost |
| **Write a segment again at a few ages, without the rows that no feature needs** | 1.15 | Chosen. Readers are unchanged, and the erasure's rewriting does the work |

Going by the features that count a row, and not by its family, gains as much as slimming would: a login on a device and merchant counts only in a window of ten minutes.
So guests stay whole for as long as they count, and stand in for a lost home as before. After that they no longer can.

The price is the writing. At 0.3 µs to read a row and 1.3 to pack one, it is about 4.5 µs an event over a seat's ten shards, which is about a sixth more. Ages are therefore a factor of four apart.
One age, at 14 days, would keep 1.7 rows.

## What had to hold

- **A pruned copy must hide no other.** The rule is the log's own expiry, for each feature: window, bucket and id memory before the logged time's horizon.
- **An audit recounts as of its start**, and can last days. A pruning meanwhile would show as a difference, and every replica would rebuild itself. So none starts during one.
- **A replica can return with a held frame that its peers have pruned.** If all its rows are gone, it logs the frame again. If some are, it takes the path of a frame that an erasure has shortened.

## Calls' marks

They were 8 of a live event's 94 bytes, for 62 days, and only a call that is sent again needs them, for a minute at most.

| option | why, or why not |
| --- | --- |
| Take them out at a pruning | Not built. A lone shard would write every segment again, at 1.6 µs an event |
| Pack only files that are two minutes old | Not built. They would have left the page cache, and `explain` would scan three times as much |
| **Pack without them at once, and let the segment wait** | Chosen. It costs two minutes of the log on disk, and no time that could be told from the noise |

Rows that are delivered keep theirs, since a shard that catches up is offered the same event by several others, minutes apart. An erasure's preview matched guests with their homes by the marks, and goes by id and time where those have gone. Doing so always made two calls count as one, which a test caught.
The simulator waits 7 s, since with two minutes its seeds would have seen no segment.

## Guests' ids

Pruning had left them in the tiers: 4.1 ids of 11.7 bytes on ten shards, and their filters in RAM for 31 days.

| option | why, or why not |
| --- | --- |
| Tiers of their own for each class | Not built. Every event would ask two or three times the filters |
| An expiry in each entry | Not built. It takes one to four bytes of twelve, through nine merges |
| **Two spare bits in each entry, and an expiry for each class in the tier** | Chosen. A merge leaves them out, and a tier is merged by itself once that pays. An id is written 8.7 to 9.0 times in place of 8.3 |

A tier spans 4.4 days, so an id outlasts its row by half of that on average.

## What an event takes

| bytes | 1 shard | 3 | 10 |
| --- | --- | --- | --- |
| rows and index, measured | 86.1 | 94.7 | 99.4 |
| ids at their most, from the policy's dry run | 11.7 | 13.6 | 15.9 |
| **together** | **97.8** | **108.3** | **115.3** |
| with the marks, by arithmetic | 106 | 117 | 125 |
| with the guests' ids too | 106 | 134 | 157 |

That met the aim of 100 on one shard, and missed that of 112 on ten.

### The last three bytes

| option | bytes on ten shards | outcome |
| --- | --- | --- |
| A third age, at 25 hours | −1.6, by arithmetic | Not built. It would write three more rows an event, for about a sixth more CPU |
| Slim all guests as they are packed | −8, likewise | Not built. None could stand in for a lost home, even for a minute |
| Keep one guest of each event whole, and slim the others as they are packed | −3.6, likewise | Not built. A shard can't tell afterwards which other shard had which key |
| **Slim the guests that outlast a pruning** | −2.1 | Chosen. The segment is being written anyway. A guest now stands in for a lost home for 2 days, and no longer for up to 14 |
| **A column for the two digits of a UUID that hold its version and variant** | −0.8 | Chosen. They take 2 bits in place of 8, and any other UUID still comes back whole |

The two were measured together on ten shards. The second was measured alone on one, at 0.71 bytes a row, and the split follows from that.

| bytes | 1 shard | 3 | 10 |
| --- | --- | --- | --- |
| rows and index, just before | 86.1 | 94.5 | 98.2 |
| with both changes | 85.4 | 92.4 | 95.3 |
| **with the ids as above** | **97.1** | **106.0** | **111.2** |

The margin is thin. The first row had been 99.4 on ten shards, and we didn't trace the change that lowered it. Only the first shard is packed, so the figure depends on which hot keys fall there.
Of a home's 85 bytes, 59 are identifiers, 15 the UUID and 9 the index. All other columns take 2.4.

## Left

The home is the shard of the first key, which in the reference features is also the longest kept. With a short key first, an event keeps two rows.
Ten shards on three nodes were aged by 70 days with a million events. Their old keys and ids were right, and the audit was clean. In one shard a young segment took 225 kB, and
pruned ones about 60, of which 10 is the overhead of so small a file. The cost in p99 is unmeasured.
