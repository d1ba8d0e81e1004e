#!/usr/bin/env bash
# Builds the example and runs it against a fresh three-node cluster. Needs Go and Node.js 20 or later.
set -euo pipefail
cd "$(dirname "$0")"
port=${PORT:-17400}
work=$(mktemp -d)
cluster=

clean_up() {
  if [[ -n $cluster ]] && kill "$cluster" 2>/dev/null; then wait "$cluster" || true; fi
  rm -rf "$work"
}
trap clean_up EXIT

npm ci --no-audit --no-fund
npm run --silent build
go build -o "$work/velocity" ../../cmd/velocity

"$work/velocity" dev --dir "$work/data" --port "$port" >"$work/log" 2>&1 &
cluster=$!
until [[ -e $work/data/cluster.json ]]; do
  kill -0 "$cluster" 2>/dev/null || { cat "$work/log" >&2; exit 1; }
  sleep 0.2
done

npm start --silent -- "127.0.0.1:$port"
