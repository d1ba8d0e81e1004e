# An import rejected a request's body that had a stamp

**Found by** the test of the ways in, on 0.6.

**How it showed.** The libraries write `stamp` for an event without a time. An import of such a body failed, and called the member an undeclared field. So did `windows`, on a line that also had `arrived`.

**Cause.** The importer has its own lists of a body's members, and they hadn't gained those two.

**Fix.** A stamp stands for the time, as in a request, and `windows` are ignored. A declared or ignored field of either name still comes first.

**Cost.** None.

**Test.** `importer.ALineMayHaveAnyMemberOfARequestsBody`.
