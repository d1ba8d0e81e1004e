# The pace of resends

**The problem.** [The first pace](resends.md) gave each proxy 1,000 resends a second, less four for each live call that failed. It had never met a real overload.
After an outage, forty proxies with 75 live calls a second each resent up to 32,000 a second, and 26% to 49% of their live calls were `ok`. A small proxy can't see enough failures to offset a fixed allowance.

**The choice.** No rate is taken for granted. A client begins at four a second, and changes its rate ten times a second, much as TCP does (`client/pace.go`).

- It halves the rate if over 1% of its live events have failed, or over a fifth of its resends were late. A resend is late once it has taken half of its own first call's timeout, and twice the quickest resend's time. That warns a proxy which has no live calls too.
- Otherwise the rate grows by half, up to half of the rate that last caused trouble. From there it grows by 2%.
- It never falls below an eighth of the live events that are stored, less those that fail. With a tight timeout a few calls always fail, and this keeps up with them. All clients together add an eighth to the load that way, however many they are.

| option | outcome |
| --- | --- |
| Give resends their callers' timeouts, so that they fail first | Not built. An event whose timeout can't be met would never be stored |
| Go by delay alone, against the quickest resend | Not built. Syncs vary several times over on a sound cluster, so backlogs would expire |
| Learn the usual share of failures, and react only above it | Not built. Each proxy would take the others' harm for usual |
| Average the live rates over a second | The outage's failures held the least rate down for 2.2 s. A busy client resent 552 events in its first 2 s, where the test wants 5,000. We use 200 ms |
| No halving, and only an end to growth | In the test's model of a cluster that loses room for 10 s, 2.6% of live calls failed with one client, 5.7% with 40 and 7.1% with 1,000. With halving, under 1% did |

**On real processes.** The forty proxies ran on a machine whose other cores were very busy, so 3% of live calls failed even before the outage.
Afterwards 86%, 87%, 87%, 89% and 70% were `ok`, in steps of 4 s. The first step had 5,600 resends a second, and the others about 440.
A later run with resends turned off had only 45% to 68% `ok`, so this machine couldn't show whether 99% is reached.

So the resends gave way, but their backlog of 440,000 would mostly have expired. That is the price: a client can't tell whether its resends cause the failures that it sees.

## Giving way only where that helps

That price was too high. A test lost nine tenths of a backlog beside an idle cluster, once to jitter under a 4 ms timeout and once to a neighbour with a wrong clock. Three things changed, and replace what is said above of lateness and failures.

- **A floor from the backlog.** The rate is at least the largest backlog so far, divided by a third of the time for which events are kept. No event then waits longer than that third, or than the outage lasted. The floor is at most three times the client's own traffic, so a thousand small proxies add no more than one large one. It yields only when the nodes shed the resends themselves.
- **Only load counts.** A live failure counts if it is `overloaded` or `timeout`, and its timeout is at least twice the quickest resend.
- **Slow means unusual.** A resend is slow beyond half its timeout and four times the usual time. That is the least that a mean over fifty periods has been.

The model for this has a cluster with room for anything, round trips with a log-normal spread of up to 1.1, timeouts from 1 ms, and up to 90% of live calls failing. We counted the seeds in which a backlog took over four times its outage, though no live call failed.

| option | outcome |
| --- | --- |
| Divide the backlog by the oldest event's time left | Not built. It is unbounded after an outage of nearly ten minutes, which is the worst moment for a storm |
| Divide the present backlog, and not the largest | Not built. The rate falls with the backlog, so the last events never go |
| Raise the bar whenever resends are slow at the least rate | 9 of 300 seeds were slow, or 2 with a steeper rise. But 1,000 clients then took each other's queue for usual, and 3.9% of live calls failed |
| Three times the least mean | 6 of 300 were slow. One unlucky period had set the limit of quick growth, and 2% a period never outran the jitter |
| Also raise that limit when a rate near the floor meets trouble | 37 of 3,000 |
| **The same, with four times the mean** | 5 of 3,000, and 0.03% to 0.05% of live calls failed with 1 to 1,000 clients. The test allows for these five, by the spread |

Only slow resends raise that limit, and failures never do. At first they did. We suspected that of holding forty real proxies at four times their floors, but the runs below were too noisy to confirm it.

**On real processes,** the backlog with a 4 ms timeout cleared in 4 to 5 s. The machine was too busy for the forty proxies' timeout of 10 ms, so we gave them 50 ms. That showed nothing either way.
Release 0.6 then had 74% to 97% of live calls `ok`, the pace before this change 47% to 98%, and two forms of the new one 39% to 92%. The test still wants a quiet machine.

With the final pace and 20 ms, 64% to 83% were `ok`, beside 4,000 to 8,400 resends a second. By the proxies' own counts, 0.3% to 3.4% of live events failed. Most of the rest were late or unsent in the load generator, which shared its cores with the proxies.
