#!/bin/sh
# Builds a release archive and its checksum, and prints the archive's path. GOOS and GOARCH choose the platform.
# Usage: deploy/release.sh [VERSION [FOLDER]]   (default: what git describes, and dist/)
set -eu
root=$(realpath "$(dirname "$0")/..")
version=${1:-$(git -C "$root" describe --tags --always --dirty)}
folder=$(realpath -m "${2:-$root/dist}")
name=velocity-$version-$(go env GOOS)-$(go env GOARCH)

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$stage/$name" "$folder"
"$root/deploy/build.sh" "$version" "$stage/$name/velocity"
git -C "$root" ls-files -z README.md CHANGELOG.md docs deploy/systemd deploy/helm deploy/grafana '*.proto' '*openapi.yaml' '*alerts.y*ml' |
	tar -C "$root" --null -T - -cf - | tar -C "$stage/$name" -xf -

# The same commit gives the same bytes.
tar -C "$stage" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$(git -C "$root" log -1 --format=%ct)" \
	-I 'gzip -n' -cf "$folder/$name.tar.gz" "$name"
(cd "$folder" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$folder/$name.tar.gz"
