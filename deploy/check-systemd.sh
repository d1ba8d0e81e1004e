#!/bin/sh
# Installs the unit by the manual's own commands, under a real systemd in a Debian machine that QEMU emulates without a network.
# It needs root, and Debian's mmdebstrap, e2fsprogs and qemu-system-x86.
set -eu
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root

mmdebstrap --quiet --variant=minbase --include=systemd-sysv,udev,linux-image-cloud-amd64,curl bookworm "$root"
mkdir -p "$root/root/deploy"
CGO_ENABLED=0 go build -o "$root/root/velocity" ./cmd/velocity
cp -r deploy/systemd "$root/root/deploy/"
cp internal/model/feature/featurefile/tallowmere.yaml "$root/root/features.yaml"
sed -n '/^useradd --system/,/^systemctl enable/p' docs/deploy.md >"$root/root/install.sh"
cp deploy/testdata/guest.sh "$root/root/"
cat >"$root/etc/systemd/system/check.service" <<'UNIT'
[Unit]
After=multi-user.target
FailureAction=poweroff
SuccessAction=poweroff

[Service]
Type=oneshot
WorkingDirectory=/root
ExecStart=/bin/bash guest.sh
StandardOutput=tty
TTYPath=/dev/ttyS0
UNIT
mke2fs -q -t ext4 -d "$root" "$work/disk" 8G

for boot in first second; do
	timeout 600 qemu-system-x86_64 -accel tcg -cpu max -smp 4 -m 3G -nic none -display none -serial "file:$work/console" -no-reboot \
		-drive "file=$work/disk,format=raw,if=virtio" -kernel "$root/vmlinuz" -initrd "$root/initrd.img" \
		-append 'root=/dev/vda rw quiet console=ttyS0 systemd.unit=multi-user.target systemd.wants=check.service systemd.mask=serial-getty@ttyS0.service'
	grep "ok: $boot boot" "$work/console" || { cat "$work/console" && exit 1; }
done
