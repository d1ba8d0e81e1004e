# A resend gave a revision a stamp

**Found by** the test of clients and libraries, on real processes.

**How it showed.** In an outage, a revision without a time also named an undeclared feature. It was kept, and stored later with the proxy's time.

**Cause.** The undeclared name was found first, and the kept copy had its stamp as an ordinary time.

**Fix.** The copy stays stamped, so the resend is a mistake and is given up.

**Cost.** The caller is still told `unknown`, since its other mistake can't be confirmed in an outage. We tried checking the event before the names, and undid it: it changes which mistake callers are told of, and doesn't help with an undeclared revision field.

**Tests.** `client.AResendGivesNoRevisionAStamp`.
