# Promise (benchmark.md, Limits): the render p99 is within 5 ms, as at this load before release 0.5.
# Trigger: five times the publisher's load. It needs 32 idle CPUs, 64 GiB of memory and 50 GB of
# disk. CONTROL=1 offers three times the load.
# Expected: a render p99 of at most 5 ms.
# Got: 8 to 18 ms, depending on the host.
# The case starts its own servers.
set -euo pipefail
trap 'exit 2' ERR

if (($(nproc) < 32)); then
  echo "Set-up failed: the case needs 32 CPUs, but has $(nproc)"
  exit 2
fi
report="$SCRATCH_DIRECTORY/report.json"
scale=5
if [[ ${CONTROL:-} == 1 ]]; then
  scale=3
fi
TIDEMARK_JAVA_OPTIONS="-Djava.io.tmpdir=$SCRATCH_DIRECTORY" \
  "$TIDEMARK" bench --scale "$scale" --warm-up 60 --duration 25 --format json >"$report"

render_millis=$("$PYTHON" -c '
import json, sys
print(json.load(sys.stdin)["steps"][0]["latencyMillis"]["render"]["p99"])' <"$report")
if awk "BEGIN {exit !($render_millis <= 5)}"; then
  echo "PASS: the render p99 was $render_millis ms"
else
  echo "FAIL: the render p99 was $render_millis ms"
  exit 1
fi
