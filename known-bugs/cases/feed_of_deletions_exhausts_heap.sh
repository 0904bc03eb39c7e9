# Promise: objects.md, "Both load about 1 MiB at a time"; Subscription.Handler, "about 1 MiB of changes at most";
# jobs.md, every change is delivered at least once.
# Trigger: deleteAll removes 2,500 articles of 400 kB while a subscription is closed. A subscriber with a heap of 256 MiB then starts.
# CONTROL=1 rewrites the same articles instead of deleting them.
# Expected: all 2,500 changes are delivered, in batches of at most 32 MiB, without an OutOfMemoryError.
# Got: a batch holds the previous values of up to 1,024 deletions, and the subscriber exhausts its heap.
program=$(dirname "$(readlink -f "$0")")/support/LargeMembers.java
run_program() {
  timeout 100 "$JAVA" "-Xmx$1" --enable-native-access=ALL-UNNAMED -cp "$TIDEMARK_CLASSPATH" "$program" "${@:2}" 2>&1
}
run_program 1g change 2500 400000 || { echo "The articles were not stored and changed"; exit 2; }
run_program 256m deliver 2500 45 >"$SCRATCH_DIRECTORY/deliver"
error_count=$(grep -c OutOfMemoryError "$SCRATCH_DIRECTORY/deliver")
summary=$(grep '^delivered ' "$SCRATCH_DIRECTORY/deliver")
read -r _ delivered_count _ batch_mib _ <<<"$summary"
if [ "$error_count" = 0 ] && [ "$delivered_count" = 2500 ] && [ "$batch_mib" -le 32 ]; then
  echo "PASS: $summary"
  exit 0
fi
if [ "$error_count" = 0 ] && [ -z "$summary" ]; then
  tail "$SCRATCH_DIRECTORY/deliver"
  exit 2
fi
echo "FAIL: ${summary:-the subscriber ended early}; $error_count lines of the subscriber's output have OutOfMemoryError"
exit 1
