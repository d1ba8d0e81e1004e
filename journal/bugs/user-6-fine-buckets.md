# user-6: an import with minute buckets stalled the cluster

**Found** by an earlier tester. 200,000 rows on three merchants, with six features of 7d in buckets of 1m, failed 157 of 384 live events, and the import gave up.

**Cause.** A record is one string of bytes. A late event, a moved member and every extreme decoded and rewrote a whole series, of up to 10,080 buckets, and so did every read of an extreme.
The request path, the stream and the recompute each paid that for each row. A fold yielded only between keys, and a merge after 1,024 keys, however long their records were.

**Fix.** From 4 KiB on, a record is worked on in pages of about 64 buckets (`record.Paged`), both in RAM and while a fold sums a key. An edit rewrites one page of each series.
A read decodes the page at its window's edge, and takes a stored total or best value from each of the others. The bytes in runs are the same as before.
A fold yields within a key, and a scan by the bytes that it has merged. Restating displaced extremes decoded the record once for each bucket, and now does so once for the key.

**Rejected.** Merging a frame's rows into the record at once would have passed the script, which has three keys. It does nothing for a live event, or for rows on many long keys.

**Result.** The script's import takes 5 s, and none of 109 live events fails.

**Cost.** While a worker has any long record, each touch looks into one more map. A read still visits one summary for each page, and a cold load or a merge takes time in proportion to the record.

**Tests.** `counters.ARowCostsAboutTheSameHoweverManyBucketsItsKeyHas`: 30,000 rows took 2.9 s of CPU with 84 buckets, and with 10,080 they took 195 s before and 1.8 s after.
`record.ARecordInPagesIsTheSameAsInOnePiece` compares bytes and reads after every edit, and `counters.LongRecordsCountAsShortOnesDo` uses the oracle.
The counters' tests also passed once with nearly every record in pages of two buckets.
