# No alert paged when every node was down

**Found by** the test of use in the field, in release 0.6.

**How it showed.** With all three nodes killed, only `VelocityNodeDown` fired. A page that was already firing ended two minutes into the outage.

**Cause.** Every rule with the severity `page` read a metric that the nodes serve, and those series vanish with them.

**Fix.** `VelocityClusterDown` pages if no node is up. It uses `absent`, since discovery drops the targets of pods that are gone.

**The same mistake elsewhere.** A consumer's lag vanishes while Kafka doesn't answer, and its alert ended with it. While the consumer waited to join its group again, the lag kept its last value. It is now always missing then, and `VelocityConsumerCutOff` pages for that.
`VelocityConsumerBehind` also measured each topic against the pace of all consumers, so a busy topic hid a stuck one.

**Tests.** `prometheus.EachNodeThatDiesFiresTheAlertsThatNameIt` and `prometheus.AConsumersTroublesFireTheAlertsThatNameThem`. They scrape real processes twice, and have `promtool` go on at that pace for 25 minutes. They don't judge the alerts that follow from the machine, such as slow syncs. The stuck topic has only series that were written by hand.
