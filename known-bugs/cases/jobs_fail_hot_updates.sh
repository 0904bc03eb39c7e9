# Promise (client.md, Batch jobs and overload): a job needs no throttle, and "mainly delays itself".
# Trigger: four jobs run at once beside a tenth of the publisher's load. Everything shares three
# CPUs, and the servers have 256 MiB of heap. CONTROL=1 judges the same load without the jobs.
# Expected: no transaction of the other clients fails.
# Got: hundreds of updates of the hot node fail with QUEUE_TIMEOUT, "a backlog for contended objects".
# The case starts its own servers.
set -euo pipefail
trap 'exit 2' ERR

cpu_list=$("$PYTHON" -c 'import os; print(*sorted(os.sched_getaffinity(0))[:3], sep=",")')
report="$SCRATCH_DIRECTORY/report.txt"
# The command also fails if a latency exceeds its limit.
TIDEMARK_JAVA_OPTIONS="-Xmx4g -Djava.io.tmpdir=$SCRATCH_DIRECTORY" taskset -c "$cpu_list" \
  "$TIDEMARK" bench batch --concurrent --jobs scan,map,upload,rewrite --objects 100000 \
  --clients 100 --scale 0.1 --warm-up 20 --period 15 --server-jvm-option=-Xmx256m >"$report" || true
cat "$report"

read_failed_percent() {
  grep "^$1: failed transactions, %" "$report" | awk '{print $6}'
}

period="all jobs"
if [[ ${CONTROL:-} == 1 ]]; then
  period="no job"
elif [[ $(read_failed_percent "no job") != 0 ]]; then
  echo "Set-up failed: transactions failed without a job, or the benchmark did not end"
  exit 2
fi
failed_percent=$(read_failed_percent "$period")
if [[ $failed_percent == 0 ]]; then
  echo "PASS: no transaction failed beside $period"
else
  echo "FAIL: $failed_percent% of the transactions failed beside $period"
  exit 1
fi
