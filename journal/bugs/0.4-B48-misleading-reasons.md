# Two reasons sent operators the wrong way

**Found** in the list of known bugs.

**`no_majority` for a revoked token.** A relay gave that whenever it had no link. It now gives the new reason `unauthenticated` if no link is up and a node has refused its token. A busy client relays meanwhile.
It goes by the refusal's text, which release 0.4 sends too. The test is `pool.ARevokedClientIsToldSo`.

**`clock_skew` for a call that was only late.** A node that reads a relayed call after 5 s takes it for a slow clock's. The relay now disbelieves that refusal if it comes over 4 s after the send, and says `catching_up`.
A clock that is really wrong is refused at once. The test is `relay.ACallThatNodesReadLateBlamesNoClock`. By reading, a coordinator needs no such rule: it leaves its frames and takes a new `as_of` after 3 s.

**Cost.** Callers may meet one more reason.
