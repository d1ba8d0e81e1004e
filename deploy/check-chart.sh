#!/bin/sh
# Lints and renders the Helm chart, and checks that it and the systemd settings use only flags that serve has, and start a cluster.
set -eu
cd "$(dirname "$0")"
chart=helm/velocity
zones='zones=[{"name":"a","storageClass":"ssd-a"},{"name":"b","storageClass":"ssd-b"},{"name":"c","storageClass":"ssd-c"}]'

fail() {
	echo "FAIL: $*" >&2
	exit 1
}
render() { helm template counts "$chart" --namespace fraud --set image.repository=registry.example/velocity "$@"; }
has() { printf '%s\n' "$1" | grep -qF -- "$2" || fail "missing: $2"; }

helm lint --quiet --strict "$chart" --set image.repository=registry.example/velocity

three=$(render)
for want in 'kind: PodDisruptionBudget' 'topology.kubernetes.io/zone' 'path: /routez' 'medium: Memory' \
	'counts-2=counts-2.counts-nodes.fraud.svc:7400'; do
	has "$three" "$want"
done

six=$(render --set nodes=6 --set-json "$zones" --set-file features=../internal/model/feature/featurefile/tallowmere.yaml)
for want in 'counts-4.counts-nodes.fraud.svc:7400@b' 'name: data-counts-5' 'card_auths_1m'; do
	has "$six" "$want"
done
has "$(render --set nodes=6 2>&1 || true)" 'set zones'

help=$(go run ../cmd/velocity serve --help)
flags=$(printf '%s\n' "$six" | sed -n '/^kind: StatefulSet/,/^---/s/^ *- \(--[a-z-]*\)=.*/\1/p' && sed -n 's/^\([a-z-]*\):.*/--\1/p' systemd/node.yaml)
for flag in $flags; do
	has "$help" "$flag="
done
go test -count=1 -tags helm .
echo "ok: chart and settings"
