# Sourced by the check scripts, after they have set $model. With arguments, it runs one search and exits.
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
