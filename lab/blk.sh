#!/bin/bash
# blk.sh SECONDS OUT: records the block layer now. Later: perf script -i OUT -F comm,cpu,time,event,trace 2>/dev/null | python3 blk.py
unshare -m perf record -q -a -m 16M -o $2 -e block:block_rq_insert,block:block_rq_issue,block:block_rq_complete,block:block_bio_queue -- sleep $1
