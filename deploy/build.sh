#!/bin/sh
# Builds the static binary. GOOS and GOARCH choose the platform.
# Usage: deploy/build.sh VERSION OUTPUT
set -eu
version=${1:?usage: build.sh VERSION OUTPUT}
output=$(realpath -m "${2:?usage: build.sh VERSION OUTPUT}")

cd "$(dirname "$0")/.."
CGO_ENABLED=0 go build -pgo=cmd/velocity/release.pgo -trimpath -buildvcs=false -ldflags "-s -w -X main.release=$version" -o "$output" ./cmd/velocity
