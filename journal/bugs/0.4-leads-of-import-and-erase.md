# Three leads on `import` and `erase`

**Found by** the tests of files and of standbys.

| lead | outcome |
| --- | --- |
| `import --complete` closes no gap if a row is outranked | So it did on a real node, and a second run closed it. We kept the stop, since such rows may show a wrong unit. The message now says to run it again |
| `erase` on a healthy standby suggests `accept-loss` | The warning took a standby's usual lag for lost events. A standby no longer gets it |
| It takes 21 s there for a card in use | By reading, events that arrive while the first tombstone travels may be replays, so a second one makes the same trip. Dating the first 10 s ahead would erase new events needlessly. The manual now gives the time |
