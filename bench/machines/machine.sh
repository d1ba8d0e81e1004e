#!/usr/bin/env bash
# Plays one machine's part in a test on separate machines. README.md has the steps, and the settings that every machine must share.
set -euo pipefail

usage() {
  echo "usage: machine.sh certs | node INDEX DIR | found | preload INDEX | load INDEX RATE FILE | counters INDEX; more arguments go to velocity" >&2
  exit 2
}

: "${HOSTS:?must list the machines of the nodes, with commas}" "${VELOCITY:=velocity}" "${CREDENTIALS:=creds}" "${PORT:=7400}"
: "${GENERATORS:=1}" "${CALLERS:=1000}" "${CARDS:=0}" "${DURATION:=90s}"
IFS=, read -ra hosts <<<"$HOSTS"

# peers puts the nodes in three zones in turn, so nodes 0, 3, 6 and so on are one zone.
peers() {
  local i list=()
  for i in "${!hosts[@]}"; do
    list+=("n$i=${hosts[i]}:$PORT@z$((i % 3))")
  done
  (IFS=, && echo "${list[*]}")
}

# call runs a command against the node with a number, so that generators don't all dial one.
call() {
  "$VELOCITY" "$2" --addr "${hosts[$1 % ${#hosts[@]}]}:$PORT" --ca "$CREDENTIALS/ca.pem" --token-file "$CREDENTIALS/admin.token" "${@:3}"
}

case "${1:-}:$#" in
certs:*)
  "$VELOCITY" certs --dir "$CREDENTIALS" --peers "$(peers)" "${@:2}"
  ;;
node:1 | node:2 | preload:1 | load:[123] | counters:1)
  usage
  ;;
node:*)
  exec "$VELOCITY" serve --name "n$2" --listen "${LISTEN:-}:$PORT" --data-dir "$3" --tls-dir "$CREDENTIALS" --peers "$(peers)" "${@:4}"
  ;;
found:*)
  call 0 init "${@:2}"
  ;;
preload:*)
  call "$2" load --preload-cards "$CARDS" --preload-part "$(($2 + 1))/$GENERATORS" "${@:3}"
  ;;
load:*)
  call "$2" load --rate "$(($3 / GENERATORS))" --callers "$((CALLERS / GENERATORS))" --preloaded-cards "$CARDS" \
    --duration "$DURATION" --warmup 3s --json "${@:5}" >"$4"
  ;;
counters:*)
  curl -fsS --cacert "$CREDENTIALS/ca.pem" -H @<(echo "Authorization: Bearer $(<"$CREDENTIALS/admin.token")") "https://${hosts[$2]}:$PORT/metrics" |
    grep -E '^(velocity_(door_.*|replica_frames_total|replica_reply_duration_seconds_count)|process_cpu_seconds_total) '
  ;;
*)
  usage
  ;;
esac
