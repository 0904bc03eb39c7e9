# Promise: jobs.md: insertAll stores "a stream of any length" with "about a quarter of the heap".
# Trigger: the stream joins two lazy sources of 50,000 values and 330 MB each with flatMap. The process has a heap of 256 MiB.
# Cause: IndexedCollection.insertAll reads Stream.iterator(), which buffers all elements that flatMap makes of one input.
# Expected: 100,000 members. Got: OutOfMemoryError before the first commit.
# CONTROL=1 joins the same sources with Stream.concat.
support=$(dirname "$(readlink -f "$0")")/support
timeout 150 "$JAVA" -Xmx256m -XX:+ExitOnOutOfMemoryError --enable-native-access=ALL-UNNAMED -cp "$TIDEMARK_CLASSPATH" \
  "$support/FlatMapLoad.java" >"$SCRATCH_DIRECTORY/output" 2>&1
if grep -qx "100000 members" "$SCRATCH_DIRECTORY/output"; then
  echo "PASS: 100000 members"
  exit 0
fi
failure=$(grep -m 1 OutOfMemoryError "$SCRATCH_DIRECTORY/output") || { tail -n 30 "$SCRATCH_DIRECTORY/output"; exit 2; }
echo "FAIL: expected 100000 members; got $failure"
exit 1
