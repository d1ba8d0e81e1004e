# Oversized values filled the proxy's memory for resends

**Found by** a reading of the resender, and then the test of the ways in, on real processes.

**How it showed.** In an outage, 1,200 logins with a label of 60 KB left no room for 2,000 ordinary ones.

**Cause.** The proxy kept each value as it was sent, though one over 1,024 bytes is never stored. It also charged twice the bytes.

**Fix.** The kept copy has a short value with the same effect: a bad one, a trimmed email or address, or a parsed integer. Its buffer has the exact size.

**Cost.** A fraudster can still use 1,024 bytes for each field.

**Tests.** `intake.ACompactCopyIsSmallAndEncodesAlike`.
