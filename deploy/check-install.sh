#!/bin/sh
# Checks the last commit as a user would get it, outside the checkout: from a release archive, from a git URL,
# and as a module that another module imports. PORT chooses the clusters' first port (default: any free one).
set -eu
root=$(realpath "$(dirname "$0")/..")
work=$(mktemp -d)
dev=
stop_cluster() {
	[ -z "$dev" ] || { kill "$dev" && wait "$dev"; } || true
	dev=
}
trap 'stop_cluster; rm -rf "$work"' EXIT
trap 'exit 1' INT TERM
cd "$work"

# expect TEXT COMMAND... fails unless the command succeeds and prints the text.
expect() {
	want=$1
	shift
	if ! "$@" >output 2>&1 || ! grep -qF "$want" output; then
		echo "FAIL: expected $want from: $*" >&2
		cat output >&2
		exit 1
	fi
}

start_cluster() {
	"$1" dev --dir "$2" --port "${PORT:-0}" --memory 512MiB >dev.log 2>&1 &
	dev=$!
	for _ in $(seq 900); do
		[ ! -f "$2/cluster.json" ] && kill -0 "$dev" || break
		sleep 0.1
	done
	expect "Starting" cat dev.log "$2/cluster.json"
	addr=$(sed -n 's/.*"http": "\(.*\)".*/\1/p' "$2/cluster.json" | head -n 1)
}

# check_counting imports one auth, and records two more: over HTTP, and through the other module's program.
check_counting() {
	start_cluster "$1" "$2"
	printf 'id,type,time,card\npast,auth,%s000,tok_1\n' "$(date +%s)" >history.csv
	expect "Loaded 1 of 1" "$1" import history.csv --addr "$addr"
	expect '"card_auths_1h":{"status":"ok","value":2}' \
		curl -sS "http://$addr/v1/events?timeout_ms=30000" -d '{"id": "live", "type": "auth", "fields": {"card": "tok_1"}}'
	expect "ok 3" scorer/scorer "$addr"
	expect "Exported 3 events" "$1" export events --addr "$addr"
	stop_cluster
	echo "ok: $2"
}

git clone --quiet "file://$root" clone
(cd clone && GOBIN="$work/bin" go install ./cmd/velocity)

archive=$(clone/deploy/release.sh 0.0.0-check dist)
(cd dist && sha256sum --quiet -c "$archive.sha256")
mkdir unpacked
tar -C unpacked --strip-components=1 -xzf "$archive"
expect "velocity 0.0.0-check" unpacked/velocity --version
expect "CGO_ENABLED=0" go version -m unpacked/velocity

mkdir scorer
cp clone/deploy/testdata/scorer/main.go clone/go.sum scorer/
(
	cd scorer
	go mod init example.org/scorer 2>/dev/null
	go mod edit -require example.com/velocity@v0.0.0 -replace example.com/velocity=../clone
	go build -mod=mod -o scorer .
)
rm -rf clone # nothing installed may need the source

check_counting "$work/unpacked/velocity" from-archive
check_counting "$work/bin/velocity" from-git
