# Promise (performance.md, Targets): after an overload, the last transaction ends within 3 s, and
# the goodput during it stays at 75% of the peak.
# Trigger: 2.4 times the publisher's load for 40 s, on three CPUs. CONTROL=1 offers a 16th of that.
# Expected: both figures hold.
# Got: the backlog of 50,000 transactions takes 14 to 20 s to drain.
# The case starts its own servers.
set -euo pipefail
trap 'exit 2' ERR

cpu_list=$("$PYTHON" -c 'import os; print(*sorted(os.sched_getaffinity(0))[:3], sep=",")')
report="$SCRATCH_DIRECTORY/report.txt"
score=0.8
if [[ ${CONTROL:-} == 1 ]]; then
  score=0.05
fi
# The command also fails if a latency exceeds its limit.
TIDEMARK_JAVA_OPTIONS="-Xmx4g -Djava.io.tmpdir=$SCRATCH_DIRECTORY" taskset -c "$cpu_list" \
  "$TIDEMARK" bench overload --phases all --objects 60000 --size-factor 1 --clients 60 --scale 0.1 \
  --warm-up 15 --period 3 --score "$score" --duration 40 --server-jvm-option=-Xmx1g >"$report" || true
cat "$report"

drain_seconds=$(grep '^overload: seconds until its last transaction ended' "$report" | awk '{print $8}')
goodput_percent=$(grep '^overload: commits, % of the peak' "$report" | awk '{print $7}')
result="the goodput was $goodput_percent% of the peak, and the backlog drained in $drain_seconds s"
if awk "BEGIN {exit !($drain_seconds <= 3 && $goodput_percent >= 75)}"; then
  echo "PASS: $result"
else
  echo "FAIL: $result"
  exit 1
fi
