# Sourced by check-promises and check-endurance: three servers with TLS in a temporary directory,
# the processes beside them, and their faults. The caller has set root, duration, seed, port,
# server_java_options and settings.
source "$root/bin/java-home.sh"

if [[ ! $duration:$seed:$port =~ ^[1-9][0-9]*:[0-9]+:[1-9][0-9]*$ ]]; then
  echo "${0##*/}: --duration, --seed and --port must be positive integers" >&2
  exit 2
fi

umask 077
java=("$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -XX:+ExitOnOutOfMemoryError -Dio.netty.leakDetection.level=disabled -cp "$("$root/bin/build")/*")
# These leave the cores to the load.
short_lived_options=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC)
read -r -a server_options <<<"$server_java_options"
read -r -a bench_options <<<"${TIDEMARK_JAVA_OPTIONS:-}"
work_directory=$(mktemp -d --tmpdir tidemark-check-XXXXXX)
marker_directory=$(mktemp -d /dev/shm/tidemark-check-XXXXXX)
scratch_directories=("$marker_directory")
cd "$work_directory"

addresses=("127.0.0.1:$port" "127.0.0.1:$((port + 1))" "127.0.0.1:$((port + 2))")
TIDEMARK_SERVERS=$(IFS=, && echo "${addresses[*]}")
export TIDEMARK_SERVERS TIDEMARK_CERTIFICATES=cluster/certificates/admin
servers=(server-0 server-1 server-2)
declare -A process_ids
backup_options=()
declared_faults=()
failures=()
RANDOM=$seed

# Processes

print_event() { printf '%(%T)T %s\n' -1 "$*"; }

exit_with_failure() {
  print_event "FAILED: $*"
  exit 8
}

clean_up() {
  local exit_code=$?
  stop_processes KILL "${!process_ids[@]}"
  rm -rf "${scratch_directories[@]}"
  if ((exit_code == 0)); then
    rm -rf "$work_directory"
  else
    echo "The records and logs are in $work_directory"
  fi
}
trap clean_up EXIT

run_tidemark() { "${java[@]}" -Xmx2g dev.tidemark.cli.Main "$@"; }

run_step() {
  "${java[@]}" dev.tidemark.benchmark.promises.PromiseCheck --record record \
    --servers "$TIDEMARK_SERVERS" --certificates "$TIDEMARK_CERTIFICATES" "$@"
}

# launch_java NAME ARGUMENT...
# Its input is the named pipe NAME.in, if that exists.
launch_java() {
  local input=/dev/null
  if [[ -p $1.in ]]; then input=$1.in; fi
  "${java[@]}" "${@:2}" <"$input" >>"$1.log" 2>&1 &
  process_ids[$1]=$!
}

start_processes() {
  local name
  for name; do
    case $name in
      server-*)
        launch_java "$name" "${server_options[@]}" "-Dtidemark.markerDirectory=$marker_directory" \
          dev.tidemark.cli.Main server --config "cluster/$name" ;;
      recorder-*)
        launch_java "$name" -Xmx512m "${short_lived_options[@]}" \
          dev.tidemark.benchmark.promises.PromiseCheck --record record --cache "cache-$name" \
          --servers "$TIDEMARK_SERVERS" --certificates cluster/certificates/write \
          load --duration P1D --think-time PT0.1S ;;
      backup)
        launch_java "$name" -Xmx1g dev.tidemark.cli.Main backup --output backup --follow \
          "${backup_options[@]}" ;;
    esac
  done
}

# send_signal SIGNAL NAME...
send_signal() {
  local name
  for name in "${@:2}"; do kill "-$1" "${process_ids[$name]}" 2>/dev/null || true; done
}

# stop_processes SIGNAL NAME...
stop_processes() {
  local name
  send_signal "$@"
  for name in "${@:2}"; do
    wait "${process_ids[$name]}" || true
    unset "process_ids[$name]"
  done
} 2>/dev/null

# A backup that starts without a primary exits with 3. Only bench may end by itself.
check_processes() {
  local name exit_code
  for name in "${!process_ids[@]}"; do
    if [[ $name != bench ]] && ! kill -0 "${process_ids[$name]}" 2>/dev/null; then
      exit_code=0
      wait "${process_ids[$name]}" || exit_code=$?
      [[ $name:$exit_code == backup:3 ]] || exit_with_failure "$name exited with $exit_code"
      start_processes backup
    fi
  done
}

# wait_until SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do
    check_processes
    ((SECONDS < deadline)) || exit_with_failure "timeout of $1 s waiting for: ${*:2}"
    sleep 1
  done
}

# Succeeds if all servers serve, and then sets primary and standby.
check_health() {
  local status index
  status=$("${java[@]}" "${short_lived_options[@]}" dev.tidemark.cli.Main status 2>&1) || return 1
  [[ $status == *Healthy* ]] || return 1
  index=$(awk '$2 == "primary" { print $3 }' <<<"$status")
  primary=server-$index
  standby=server-$(((index + 1 + RANDOM % 2) % 3))
}

# Faults

# restart_processes SIGNAL NAME...
restart_processes() {
  stop_processes "$@"
  sleep 2
  start_processes "${@:2}"
}

# Pauses for longer than a lease.
pause_processes() {
  send_signal STOP "$@"
  sleep 4
  send_signal CONT "$@"
}

kill_primary() { restart_processes KILL "$primary"; }
stop_primary() { restart_processes TERM "$primary"; }
pause_primary() { pause_processes "$primary"; }
pause_standby() { pause_processes "$standby"; }
pause_load() { pause_processes bench; }

# Also removes what a reboot clears.
kill_all_servers() {
  send_signal STOP "${servers[@]}"
  local start_seconds=$EPOCHREALTIME
  sleep 5
  stop_processes KILL "${servers[@]}"
  declared_faults+=(--outage "${start_seconds/,/.}=${EPOCHREALTIME/,/.}")
  find "$marker_directory" -type f -delete
  start_processes "${servers[@]}"
}

empty_primary_disk() {
  stop_processes KILL "$primary"
  find "cluster/$primary/data" -mindepth 1 -delete
  start_processes "$primary"
}

print_progress() {
  local backup_tid
  backup_tid=$(sed -n 's/^ *"tid" : //p' backup/manifest.json 2>/dev/null || true)
  print_event "$(grep '^scale' bench.log | tail -n 1)${backup_tid:+; backup lag $((EPOCHSECONDS - backup_tid / 1000000)) s}"
}

# Phases

start_cluster() {
  print_event "starting three servers with TLS in $work_directory"
  run_tidemark init --directory cluster --servers "$TIDEMARK_SERVERS" --tls "${settings[@]}" >/dev/null
  start_processes "${servers[@]}"
  wait_until 120 check_health
}

# wait_for_bench_line PATTERN
wait_for_bench_line() {
  until grep -qs "$1" bench.log; do
    kill -0 "${process_ids[bench]}" 2>/dev/null || exit_with_failure "bench: $(tail -n 1 bench.log)"
    sleep 1
  done
}

wait_for_bench() {
  local exit_code=0
  print_event "checking the publisher's load"
  wait "${process_ids[bench]}" || exit_code=$?
  unset "process_ids[bench]"
  sed -n '/^Scale/,$p' bench.log
  ((exit_code == 0)) || failures+=("bench exited with $exit_code.")
}

# Completes and verifies the backup, sets last_tid to its end, and deletes the servers' data.
finish_backup() {
  check_processes
  stop_processes KILL backup
  run_tidemark backup --output backup --verify --format json >backup.json
  last_tid=$(sed -n 's/^  "lastTid" : \([0-9]*\),$/\1/p' backup.json)
  stop_processes TERM "${servers[@]}"
  rm -r cluster/server-*/data
}

# Restores the backup to TID $1. Later commands use the restored server.
start_restored_server() {
  TIDEMARK_SERVERS=127.0.0.1:$((port + 3)) TIDEMARK_CERTIFICATES=restored/certificates/admin
  run_tidemark restore --input backup --directory restored --to "$1" \
    --servers "$TIDEMARK_SERVERS" --tls
  launch_java restored "${server_options[@]}" "-Dtidemark.markerDirectory=$marker_directory" \
    dev.tidemark.cli.Main server --config restored/server-0
  wait_until 120 check_health
}

delete_restored_server() {
  stop_processes TERM restored
  rm -r restored
}
