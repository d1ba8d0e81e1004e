# Copies that agree

**Problem.** Over a third of real rules need a payment's outcome. Sent again under the payment's id, it went through the [chains](id-index.md) on all three paths, though it can displace nothing.
A payment and its outcome then took over three times the CPU of one event. The target was 1.8. **We reached 2.4 to 2.8.**

**Choice.** Two copies *agree* if they have the same time, and the same value in each key and operand that both have. They count as one row with the features of both. `record.Rules.Agree` is the only test of that, so a rule for withdrawals has one place to go.
The manual now recommends the outcome as an event of its own, which is cheaper still.

## Each change by itself

These are µs a request, from `go test ./internal/counters -run none -bench AnEvent -benchtime 1x -outcomes same-id`. Each run is listed. The machine was crowded, and unchanged parts varied by a quarter or more.

| change | part | before | after | a prototype, µs a payment |
| --- | --- | --- | --- | --- |
| 1. The judge names the features that have the id already | the id index | 2.9, 3.5 | 0.75 to 1.25, in seven runs | 9.4 to 3.4 |
| 2. A fold counts agreeing rows as one | stream; recompute | 6.3, 6.1, 5.7; 5.3, 5.9, 4.7 | 3.5, 2.6, 2.5; 2.7, 2.8, 2.1 | 9.7 to 1.6 |
| 3. A look-up decodes only the rows that it wants | | | not told apart: two of the runs above have it | 77 to 60, all late |
| 4. A fold reads an older copy without asking the tiers again | stream; recompute | as after 2 | 1.9, 2.1, 2.6; 1.8, 2.5, 2.4 | 2.0 to 0.9 |

So the gain of 1 and 2 is clear, that of 4 is within the noise, and that of 3 rests on the prototype.
The prototype's verdict listed changes, which hashed each key twice. Ours is a mask, and the workers count the row as they do a new one. We didn't time the two against each other.

## On three real nodes

They had the deep state with 10 million cards, and 100,000 payments a second for 40 s. Of the outcomes, 3% came 35 s late. A payment is then 1.92 requests.
Figures are a node's µs a request during the run, and from idle to idle. A star marks a starved host.

| | before | after | against one event, before | after |
| --- | --- | --- | --- | --- |
| one event | 13.3, 15.1 | 13.1, 14.6 | | |
| the same id | 19.5, 27.6 | 17.0*, 21.5* | 2.8, 3.5 | 2.5, 2.8 |
| again | 21.3*, 31.0* | 16.5*, 20.2* | 3.1, 3.9 | 2.4, 2.7 |
| an event of its own | not run | 12.7, 14.6 | | 1.9, 1.9 |

The first starred run afterwards answered only 95.6% `ok`, with six cores stolen. There was no time for a third round.
Release 0.5, on the full deep state, had 2.5 for the same id and 1.4 for an event of its own, during a run at 80,000 payments a second. We don't know why the latter is lower than here.

## Why not 1.8

That needs the outcome to cost less than a new event, which here not even an event of its own did. Each outcome is still sent, synced, logged and packed, and its reply reads every key of the payment.
Of 34 s of samples, the workers had 9.7, the judge 4.3 and the stream 4.3. Late outcomes' look-ups had 1.5, as each opens the log and reads a piece of 64 KiB.

| further step | outcome |
| --- | --- |
| Prefetch the first copy, or reply without values | No gain in the prototype's total |
| Keep rows in RAM for a minute, not 15 s | Not built. It would end these look-ups, but every cluster would hold four times the rows, and the collector's cost for that is unmeasured |
| Judge a third copy, such as a retry, without chains too | Not built. We estimate under 1% |
| Have the stream skip the old filters for an agreeing copy | Not built. A plain retry moves the id's slot to a newer row, so the judge doesn't know where the first copy is |

## Beside release 0.5

The runs have other bytes, but the same format and buckets, and replicas compare buckets. So the change needs no cluster version.
A real cluster of both releases took 254,000 requests with outcomes, while a node of each was emptied. Every answer was right, no comparison led to a repair, and both releases' audits found no difference.
Its log was too short for the emptied nodes to copy files. `compat.CopiesThatAgreeCountAlikeBesideTheLastRelease` has each release go on with the other's.

The property test now draws agreeing copies, and catches five planted flaws, `agree-*`.
