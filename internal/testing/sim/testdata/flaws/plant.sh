#!/usr/bin/env bash
# Plants each flaw, or the named ones, in a copy of the code, and fails unless the simulator catches it.
set -euo pipefail
flaws=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cd "$flaws/../../../.."
cp -r go.mod go.sum api client internal "$copy"
cd "$copy"

status=0
for name in ${*:-$(basename -s .patch "$flaws"/*.patch)}; do
	patch -s -F0 -p1 <"$flaws/$name.patch"
	go test -c -trimpath -o sim.test ./internal/testing/sim
	if ./sim.test -test.run Rule >log && ./sim.test -test.run Seeds/3seats -seeds 30 >log; then
		echo "$name: NOT CAUGHT"
		status=1
	else
		echo "$name: $(grep -m1 -o 'Test[A-Za-z]*' log), $(grep -m1 -o 'at [0-9.m]*s: [^:]*' log | sed -n 1p)"
	fi
	patch -s -F0 -R -p1 <"$flaws/$name.patch"
done
exit $status
