# One node's lower role outlasted that node

**Found by** the review of the fix for changing roles. With a token's role lowered on one node only, and that node stopped, a proxy answered 403 until it returned.

**Cause.** A pool went by the last welcome of any node.

**Fix.** It keeps a role for each link that is up. It records while any node allows that, and hashes only while all do, since every node takes the plain form. With no link, the role stays.

A node also looked up the token twice: for its welcome, and for the link's guard. A change in between left the caller with a role that the link didn't have, for good. It now looks once. That race has no test.

**Cost.** None. **Test.** `pool.ALowerRoleOnOneNodeEndsWithItsLink`.
