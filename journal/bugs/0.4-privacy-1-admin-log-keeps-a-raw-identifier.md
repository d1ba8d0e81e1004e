# privacy-1 and access-2: an identifier in a mistaken URL reached the node's log

**Found by** the tests of privacy and of access, on real processes.

**How it showed.** `POST /v1/admin/erase?card=...` got 400, and `GET /v1/explain?card=...` 405. Both left the card number in an "admin action" line.

**Cause.** The line had the whole URL, and was written before any handler had looked at it. The path and the method could carry an identifier as well.

**Fix.** The log has the path only if the handler serves it, and only a few named options whose values are short numbers or known words. A node's name and address are logged only on the routes that change a node, since `name` could be a field too.

Leaving out the options that are named like a field would miss a misspelt one. Logging only after a success would miss the third form, in which a valid body comes along.

We read every other line that the server, the admin routes and the transfer routes log. None has a request's fields.

**Cost.** A request for a wrong path is logged as `(unknown)`. A new option isn't logged until it is listed.

**Test.** `server.NoPartOfAMistakenRequestBringsAnIdentifierIntoTheLog` failed before.
