#!/usr/bin/env bash
# Searches models/rejoin.pml exhaustively with Spin (Debian packages spin and gcc).
# Without arguments it runs the standard checks; with arguments, such as -DVOTERS=5, one search.
set -euo pipefail
model="$(dirname "$(readlink -f "$0")")/rejoin.pml"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Prints "safe" or "violated", and the number of states. Fails if the search is incomplete.
search_model() {
  spin "$@" -a "$model" >&2
  gcc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=16384 -o pan pan.c
  ./pan -n -m100000 -w27 > result.txt
  local state_count
  state_count="$(awk '/states, stored/ { print $1 }' result.txt)"
  if grep -q 'assertion violated' result.txt; then
    echo "violated after $state_count states"
  elif grep -q 'errors: 0' result.txt && ! grep -qiE 'not completed|too small' result.txt; then
    echo "safe in $state_count states"
  else
    cat result.txt >&2
    return 1
  fi
}

check_result() {
  local expected="$1" result
  shift
  result="$(search_model "$@")"
  echo "$*: $result"
  [[ "$result" == "$expected"* ]]
}

if (($# > 0)); then
  search_model "$@"
  exit
fi
check_result violated -DVOTERS=3 -DNO_RULE
check_result violated -DVOTERS=3 -DUNCOMMITTED_BARRIER
check_result violated -DVOTERS=3 -DUNBOUND_NONCE
five_voters=(-DVOTERS=5 -DTERMS=2 -DREBOOTS=0)
check_result violated "${five_voters[@]}" -DLOSSES=1 -DNO_RULE
check_result violated "${five_voters[@]}" -DLOSSES=1 -DUNVERIFIED_CANDIDATE
moved_server=(-DVOTERS=3 -DMOVES=1 -DLOSSES=0)
for mutation in NO_FENCE NO_VOTE_FENCE NO_APPEND_FENCE KEPT_VERIFICATION; do
  check_result violated "${moved_server[@]}" "-D$mutation"
done
two_moved_servers=(-DVOTERS=3 -DMOVES=2 -DLOSSES=0 -DREBOOTS=2 -DENTRIES=1)
check_result violated "${two_moved_servers[@]}" -DUNBOUND_ASSIGNMENT
check_result safe "${moved_server[@]}"
check_result safe "${two_moved_servers[@]}"
check_result safe -DVOTERS=3
check_result safe "${five_voters[@]}" -DLOSSES=1
check_result safe "${five_voters[@]}" -DLOSSES=1 -DCANDIDACIES=2 -DMOVES=1
