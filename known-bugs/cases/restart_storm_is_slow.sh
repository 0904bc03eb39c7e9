# Promise (performance.md, Targets): after all servers restart, the last client serves within 6 s.
# Trigger: every server is killed under 200 clients with TLS. Everything shares three CPUs, in place
# of the 2,016 client processes that showed the bug. CONTROL=1 has two clients and almost no load.
# Expected: every client serves within 6 s of the servers' start.
# Got: 9 s.
# The case starts its own servers.
set -euo pipefail
trap 'exit 2' ERR

cpu_list=$("$PYTHON" -c 'import os; print(*sorted(os.sched_getaffinity(0))[:3], sep=",")')
report="$SCRATCH_DIRECTORY/report.txt"
load_options=(--clients 200 --scale 0.1)
if [[ ${CONTROL:-} == 1 ]]; then
  load_options=(--clients 2 --scale 0.005)
fi
# The command also fails if another figure misses its target.
TIDEMARK_JAVA_OPTIONS="-Xmx4g -Djava.io.tmpdir=$SCRATCH_DIRECTORY" taskset -c "$cpu_list" \
  "$TIDEMARK" bench restart-storm --restarts 1 --tls --cache-entries 20000 --objects 10000 \
  "${load_options[@]}" --server-jvm-option=-Xmx1g >"$report" || true
cat "$report"

return_seconds=$(grep '^restart 1: process start until all serve, s' "$report" | awk '{print $9}')
if awk "BEGIN {exit !($return_seconds <= 6)}"; then
  echo "PASS: every client served after $return_seconds s"
else
  echo "FAIL: the last client served after $return_seconds s"
  exit 1
fi
