# Behind a balancer that retries, a library raises a mistake for a stored event

**Open.**

**Found by** reading, during [the fix of `refused` behind a balancer](0.6-clients-7-refused-behind-a-balancer-counts.md). We have staged it with a mock balancer, and not with nginx or HAProxy.

**How it shows.** A node stores an event, and its reply is lost. The balancer tries a second node. By then the request is invalid, as when a chosen window has left its feature, or a field has been dropped. The library raises that node's mistake, which says that nothing was stored.

**Cause.** The sample balancers mark every request and reply with `May-Be-Repeated`, so a second try's mistake looks like a first try's.

**Options.** We built none of them.

- Returning `unknown` for every marked mistake would hide each typo behind a balancer, and its event would be retried for ever.
- Doing so only for the codes that can change leaves little, since those include the undeclared names and the times.
- A balancer could mark only the replies that took several tries. That is the likeliest fix, but it changes both samples and what the header means.

**Test.** `clients.KnownBugABalancersSecondTryRaisesAMistakeForAStoredEvent`.
