#!/usr/bin/env bash
# Plants each flaw, or the named ones, in a copy of the code. The test that its patch names must pass without it, and fail with it.
set -euo pipefail
flaws=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cd "$flaws/../../../../.."
cp -r go.mod go.sum api client internal "$copy"
cd "$copy"

run() { go test -trimpath -vet=off "./internal/${package:-testing/sim}" -run "^$test\$" >log 2>&1; }

status=0
for name in ${*:-$(basename -s .patch "$flaws"/*.patch)}; do
	read -r test package < <(sed -n 's/^Caught by: //p' "$flaws/$name.patch")
	if ! run; then
		verdict="FAILS WITHOUT THE FLAW"
	elif ! patch -s -f -F0 -p1 --dry-run <"$flaws/$name.patch"; then
		verdict="DOESN'T APPLY"
	else
		patch -s -F0 -p1 <"$flaws/$name.patch"
		if run; then
			verdict="NOT CAUGHT"
		elif grep -q '^--- FAIL' log; then
			verdict="caught: $(grep -m1 -oP '(_test.go:\d+: (?!replay)|^ +at ).{0,100}' log || true)"
		else
			verdict="DOESN'T RUN: $(head -3 log)"
		fi
		patch -s -F0 -R -p1 <"$flaws/$name.patch"
	fi
	echo "$name: $verdict"
	[[ $verdict == caught* ]] || status=1
done
exit $status
