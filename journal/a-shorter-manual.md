# A shorter manual

The manual had doubled, to 65,500 words without the formats. Most fixes had added a sentence about their own rare case, often to a page for callers or operators. So the rule that a reader came for stood among cases that almost nobody meets.

We aimed at a quarter fewer words on the 32 pages below, and **reached 17%**: from 59,068 to 49,089, by `wc -w`. The known issues, the upgrade page and the page on performance weren't part of this.

## The rules

We shortened only by leaving things out. A sentence was never squeezed, and a few cramped ones grew.

| what went | where it stands now |
| --- | --- |
| A fact that another page states | On that page, with a link to it |
| A mechanism's thresholds and special cases, as for gateways, hedges, doors, vouchers and collections | In its package's comments and its entry in this journal. The architecture keeps the outline |
| What an earlier release did, and steps that only an upgrade needs | On the upgrade page |
| A case that the product refuses with a message that says what to do | In that message |
| Sample output that only said that a command had worked | Nowhere |
| A glossary entry that only repeated a heading, or whose word one section uses | In that section |

Promises, stated limits and the steps of procedures stayed.

To check the fourth rule, we ran five such cases of an import and three of an erasure list on the binary. Each message named the option that settles it.

## Why not a quarter

What remains is mostly rules of counting, tables of codes and metrics, limits with their tests, and procedures. We tried one more pass over ten pages. It saved about 200 words, and lost reasons and links that stood nowhere else, so we undid it.

## What went wrong

Cutting a clause can change a claim. A first pass said that an import speeds up "while the node has CPU to spare", which is what a known issue says of its first seconds. The code goes past its gentle rate only while the requests' p99 holds, as the old sentence had it.

That pass also dropped promises that looked like details: a packed file is checked before any row loads, an erasure ends under overload, and only one of two simultaneous feature files is taken. And it dropped a limit: a backup's older files keep an erased hash. Reading the result against the old text brought those back. No test would have noticed, since the tests check links, metrics, test names and a few commands.

## Where pages disagreed

The manual was at fault each time, and not the product.

| one place said | but | now |
| --- | --- | --- |
| Counting: only a revision can raise an amount | Its own ranking lets the earliest copy win. On a node, a copy that was a second earlier raised a sum from 5 to 900 | It recommends a revision, and no longer says "only" |
| Kafka: a record is `expired` if it is too old for any window | An import's row is `expired` if it is older than the log keeps, which is about twice that. Both compare with the log's retention | Both pages say so |
| Faults: a node stops if a bit flips in its counts | The limits say that it can't always notice | It links to that limit |
| The API and the runbook: `catching_up` is about replicas, or a region that returns | A lease that has run out gives it too | Both name the lease |
| The same two: `erasing` ends with a recount, or marks a known replay | After a loss, it also refuses new events that may be replays | Both name that case |
| The counters: "There are three exceptions" | Two followed. The third had gone with the upgrade from 0.5 | The count is gone |

Two pieces of advice stood where their readers wouldn't look. The setting for huge pages moved from the counters to deploying, and the number of HTTP connections from CPU quotas to the API.

## Words for each page

| page | before | after |
| --- | --- | --- |
| architecture | 4,337 | 2,944 |
| backup | 3,813 | 2,791 |
| import-export | 3,594 | 2,760 |
| counting | 3,515 | 3,004 |
| faults | 2,998 | 2,314 |
| features | 2,820 | 2,418 |
| api | 2,799 | 2,634 |
| limits | 2,658 | 2,437 |
| glossary | 2,434 | 1,907 |
| membership | 2,035 | 1,387 |
| counters | 2,023 | 1,642 |
| erase | 1,912 | 1,672 |
| libraries | 1,854 | 1,587 |
| explain | 1,755 | 1,156 |
| runbooks | 1,596 | 1,506 |
| security | 1,553 | 1,485 |
| cluster | 1,548 | 1,412 |
| sizing | 1,523 | 1,499 |
| deploy | 1,512 | 1,325 |
| operations | 1,441 | 1,209 |
| kafka | 1,427 | 1,087 |
| commands | 1,188 | 1,084 |
| promises | 1,156 | 1,156 |
| backtest | 1,141 | 924 |
| retention | 1,071 | 832 |
| load | 1,059 | 908 |
| monitoring | 1,008 | 928 |
| go-client | 872 | 851 |
| status-page | 740 | 618 |
| fault-test | 694 | 694 |
| balancers | 527 | 510 |
| simulator | 465 | 408 |
