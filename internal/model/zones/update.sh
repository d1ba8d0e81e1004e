#!/bin/sh
# Makes zoneinfo.zip from a tzdata.zi, which is IANA's database in one file, and prints its version. It needs zic and zip.
set -eu
source=$(realpath "${1:-/usr/share/zoneinfo/tzdata.zi}")
archive=$(realpath "$(dirname "$0")")/zoneinfo.zip
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

zic -b slim -d "$work" "$source"
cd "$work"
rm -f "$archive"
find . -type f | LC_ALL=C sort | zip -q -X -0 -@ "$archive"
head -n 1 "$source" | tee /dev/stderr | zip -q -z "$archive"
