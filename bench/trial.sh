#!/bin/bash
# trial.sh build | trial.sh "SPEC SPEC" "SPEC" ... : each call runs the next argument. SPEC = X:case:seconds[:flag]
cd "$(dirname "$0")"
if [ "$1" = build ]; then
  export CGO_ENABLED=0 GOFLAGS=-buildvcs=false
  go build -o bench . || exit 1
  timeout 40 ./bench touch >/dev/null &
  cd .. && go build -tags timeline -o bench/velocity ./cmd/velocity && go build -o bench/episodes ./internal/testing/tail/episodes; rc=$?; wait; exit $rc
fi
n=$(( $(cat turn 2>/dev/null || echo 0) + 1 )); echo $n > turn
for spec in ${!n}; do
  [ -e starved ] && exit 1
  IFS=: read -r x c d flags <<<"$spec"
  export VELOCITY_TIMELINE=/dev/shm/timeline; rm -rf $VELOCITY_TIMELINE out; mkdir $VELOCITY_TIMELINE
  g=; [[ $x = *G* ]] && g=GOGC=100
  env $g X=$x ./bench cases --velocity velocity --out out --no-audit --no-paid --cards 1000000 --duration ${d}s --cases $c $flags >log 2>&1 || tail -2 log | cut -c-200
  jq -r --arg x "$x" 'def r: (.//0)*100|round/100; .runs[]|select(.classes)|"#\($x) \(.case)@\(.offered_per_s/1000|round) \(.classes.writes|"\(.p50_ms|r)/\(.p99_ms|r)/\(.p999_ms|r)") rd\(.classes.reads.p99_ms|r) ws\(.worst_second_p99_ms|r) call\(.longest_call_ms|r) late\(.generator_lateness.p99_ms|r) ok\(.ok_share) w\(.wrong) cpu\((.cost.cpu_us_per_event//0)/3|round),\(.caller_cpu_us|round) fl\(.floor_p99_ms|r) st\(.stolen_cores|r)"' out/results.json
  cat halves 2>/dev/null; rm -f halves; jq -e 'any(.runs[]; (.stolen_cores//0) > 3)' out/results.json >/dev/null && touch starved
  [[ $x = *-* ]] || ./episodes $VELOCITY_TIMELINE
done
