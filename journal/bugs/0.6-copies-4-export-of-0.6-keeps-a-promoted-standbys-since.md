# An export of a promoted standby of 0.6 brought its overstated `since` along

**Found by** the test of copies: an `ok` count of 5 claimed a time in which there were 900 events. It got past our first fix of [copies-1](0.6-copies-1-export-of-0.6-brings-an-overstated-since.md), and that file has the cause, the second fix and the test.
