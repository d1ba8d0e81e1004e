#!/bin/bash
# Runs at each boot of the machine that check-systemd.sh makes. Its cluster has one node.
set -eu
trap '[ $? = 0 ] || journalctl --no-pager --unit velocity' EXIT

call() { curl --silent --cacert creds/ca.pem --header "Authorization: Bearer $(cat creds/admin.token)" "https://127.0.0.1:7400$1" "${@:2}"; }

# expect_count N records payment N of one card, until the reply counts them all.
expect_count() {
	for _ in $(seq 120); do
		reply=$(call /v1/events --data '{"id": "'"$1"'", "type": "auth", "fields": {"card": "c"}, "features": ["card_auths_1h"]}') || true
		[[ $reply == *'"status":"ok","value":'$1'}'* ]] && return
		sleep 1
	done
	echo "payment $1 got: $reply"
	return 1
}

if [ -d creds ]; then
	expect_count 4
	echo "ok: second boot"
	exit
fi

./velocity certs --dir creds --peers n1=127.0.0.1:7400 --caller admin=admin
sed -i '/- n[23]=/d; s/10.0.1.10/127.0.0.1/' deploy/systemd/node.yaml
. ./install.sh
velocity init --addr 127.0.0.1:7400 --ca creds/ca.pem --token-file creds/admin.token
expect_count 1

# The witness has to reach the machine's own /dev/shm through the unit's sandbox, and to outlive a crash.
witness=$(find /dev/shm -type f -user velocity -printf '%i\n')
[ -n "$witness" ]
systemctl kill --signal=KILL velocity
expect_count 2
[ "$(find /dev/shm -type f -user velocity -printf '%i\n')" = "$witness" ]

systemctl stop velocity
[ "$(systemctl show --value --property=Result velocity)" = success ]
systemctl start velocity
expect_count 3

# The one crash was ours. A forbidden system call would be another, and a refused one a warning.
[ "$(journalctl --unit velocity | grep -c 'Main process exited')" = 1 ]
if journalctl --unit velocity --output cat | grep -E '"level":"(WARN|ERROR)"'; then
	exit 1
fi
echo "ok: first boot"
