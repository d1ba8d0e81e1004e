#!/bin/bash
export CGO_ENABLED=0 GOFLAGS="-buildvcs=false -trimpath"; B=$(realpath ../bin); [ -d $B ] && exit; mkdir $B
go mod download
(cd bench && go build -o $B/bench . && $B/bench touch) &
deploy/build.sh test $B/v &
go build -pgo=cmd/velocity/release.pgo -tags timeline -o $B/tl ./cmd/velocity &
go build -o $B/tail ./internal/testing/tail; wait; ls $B/{v,tl,bench,tail} || exit 1
st() { awk '/^cpu /{print $9}' /proc/stat; }; a=$(st)
for i in $(seq 30); do timeout 3 sh -c 'while :; do :; done' & done; wait
echo "stolen: $(($(st)-a)) ticks in 3 s"; [ $(($(st)-a)) -lt ${1:-100000} ]
