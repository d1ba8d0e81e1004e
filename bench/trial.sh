#!/bin/bash
# Each run takes the next of the arguments. What doesn't fit in its output is printed by the next.
cd "$(dirname "$0")"; n=$(($(cat ../../n 2>/dev/null || echo 0)+1)); echo $n > ../../n
B=$(realpath ../../bin)
r() { local bin=$1 secs=$2 c=$3; shift 3; echo "# $bin X=$X $c $*"; mkdir -p ${D:-d} /dev/shm/tl
 VELOCITY_TIMELINE=/dev/shm/tl python3 watch.py 7500 ${EVERY:-6} $B/bench cases --dir ${D:-d} --velocity $B/$bin --no-audit --no-paid --cards 1000000 --peak 165000 --server-cores ${C:-21} --duration ${secs}s --cases $c "$@"
 [ $bin = tl ] && $B/tail -stalls ${STALLS:-6} /dev/shm/tl | grep -v ^p99s; rm -rf /dev/shm/tl; }
eval "${!n}" >> ../../out 2>&1
head -c 1990 ../../out; tail -c +1991 ../../out > ../../out2; mv ../../out2 ../../out
