#!/usr/bin/env bash
# Plants each flaw, or the named ones, side by side. The test that its patch names must pass without it, and fail with it.
# The go command reads patched copies in place of the real files, which stay as they are.
set -euo pipefail
flaws=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$flaws/../../../../.."

verdict() {
	local patch=$flaws/$1.patch copy=$scratch/$1 test package files file replace=
	read -r test package < <(sed -n 's/^Caught by: //p' "$patch")
	mapfile -t files < <(sed -n 's|^+++ b/||p' "$patch")
	for file in "${files[@]}"; do
		replace+="${replace:+,}\"$file\":\"$copy/$file\""
	done
	mkdir "$copy"
	echo "{\"Replace\":{$replace}}" >"$copy/overlay.json"
	run() { go test -trimpath -vet=off "$@" "./internal/${package:-testing/sim}" -run "^$test\$" >"$copy/log" 2>&1; }

	if ! cp --parents "${files[@]}" "$copy" || ! patch -s -f -F0 -p1 -d "$copy" <"$patch" >&2; then
		echo "DOESN'T APPLY"
	elif ! run; then
		echo "FAILS WITHOUT THE FLAW: $(head -3 "$copy/log")"
	elif run -overlay "$copy/overlay.json"; then
		echo "NOT CAUGHT"
	elif grep -q '^--- FAIL' "$copy/log"; then
		echo "caught: $(grep -m1 -oP '(_test.go:\d+: (?!replay)|^ +at ).{0,100}' "$copy/log")"
	else
		echo "DOESN'T RUN: $(head -3 "$copy/log")"
	fi
}

plant() {
	local found
	found=$(verdict "$1")
	echo "$1: $found"
	[[ $found == caught* ]]
}

# What the flaws have in common is compiled once, on all cores. After that each gets a core.
go test -trimpath -vet=off ./internal/testing/sim -run '^$' >/dev/null
export flaws scratch
export -f verdict plant
(($#)) || set -- "$flaws"/*.patch
basename -s .patch "$@" | GOMAXPROCS=1 xargs -P "$(nproc)" -n 1 bash -c 'plant "$1"' plant
