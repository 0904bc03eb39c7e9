# Promise: diagnosis.md, Slow transactions: "The line has its label, the calling line of the application, ...".
# Trigger: a @Transactional method takes 500 ms, with a threshold of 200 ms. CONTROL=1 calls database.read instead.
# Expected: the line names a class of the application.
# Got: every such line names TidemarkTransactionManager.execute, so the slow page cannot be identified.
source "$(dirname "$(readlink -f "$0")")/support/spring.sh"
output=$(run_application slow --tidemark.slow-transaction-threshold=200ms)
line=$(grep 'dev.tidemark.client.SlowTransactions' <<<"$output" | tail -n 1)
[ -n "$line" ] || { tail -n 20 <<<"$output"; exit 2; }
if grep -q SpringApplicationUser <<<"$line"; then
  echo "PASS: the line names the application"
  exit 0
fi
echo "FAIL: the line names no class of the application: ${line:0:200}"
exit 1
