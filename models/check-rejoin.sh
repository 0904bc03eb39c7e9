#!/usr/bin/env bash
# Searches models/rejoin.pml exhaustively with Spin (Debian packages spin and gcc).
# Without arguments it runs the standard checks; with arguments, such as -DVOTERS=5, one search.
set -euo pipefail
model="$(dirname "$(readlink -f "$0")")/rejoin.pml"
source "$(dirname "$model")/search.sh"

check_result violated -DVOTERS=3 -DNO_RULE
check_result violated -DVOTERS=3 -DUNCOMMITTED_BARRIER
check_result violated -DVOTERS=3 -DUNBOUND_NONCE
check_result violated -DVOTERS=3 -DUNVERIFIED_COMMIT
five_voters=(-DVOTERS=5 -DTERMS=2 -DREBOOTS=0)
check_result violated "${five_voters[@]}" -DLOSSES=1 -DNO_RULE
check_result violated "${five_voters[@]}" -DLOSSES=1 -DUNVERIFIED_CANDIDATE
moved_server=(-DVOTERS=3 -DMOVES=1 -DLOSSES=0)
for mutation in NO_FENCE NO_VOTE_FENCE NO_APPEND_FENCE KEPT_VERIFICATION; do
  check_result violated "${moved_server[@]}" "-D$mutation"
done
two_moved_servers=(-DVOTERS=3 -DMOVES=2 -DLOSSES=0 -DREBOOTS=2 -DENTRIES=1)
check_result violated "${two_moved_servers[@]}" -DUNBOUND_ASSIGNMENT
check_result violated "${two_moved_servers[@]}" -DRELAYED_COMMIT
recovery=(-DRECOVERY=1 -DLOSSES=0 -DREBOOTS=0 -DPAUSES=2 -DTERMS=2)
for mutation in NO_EXPIRY KEPT_NONCE NO_RETIREMENT STALE_WITNESS; do
  check_result violated -DVOTERS=3 "${recovery[@]}" "-D$mutation"
done
partition=("${recovery[@]}" -DVOTERS=3 -DPARTITIONED=1)
check_result violated "${partition[@]}" -DSINGLE_WITNESS
# A limit (docs/operations.md): a holder that runs behind a partition returns a deposit after a recovery.
check_result violated "${partition[@]}" -DDEPOSITS=1
paused_server=(-DVOTERS=3 -DPAUSES=1 -DLOSSES=1 -DREBOOTS=0)
check_result violated "${paused_server[@]}" -DWITNESS_AFTER_RESTART
check_result violated "${moved_server[@]}" -DPAUSES=1 -DLATE_WITNESS
four_voters=(-DVOTERS=4 -DTERMS=2 -DREBOOTS=0)
for mutation in VERIFIED_BY_ELECTION UNBOUND_VOTE KEPT_ACKNOWLEDGMENTS; do
  check_result violated "${four_voters[@]}" -DLOSSES=2 "-D$mutation"
done
check_result violated -DVOTERS=4 "${recovery[@]}" -DONE_EXCLUDED_VOTER
deposit=(-DVOTERS=3 -DDEPOSITS=1 -DLOSSES=1 -DREBOOTS=0)
for mutation in COPIED_MARKER REPEATED_WITHDRAWAL LATE_WITHDRAWAL; do
  check_result violated "${deposit[@]}" "-D$mutation"
done
check_result safe "${four_voters[@]}" -DLOSSES=2
check_result safe "${four_voters[@]}" -DLOSSES=1 -DMOVES=1
check_result safe -DVOTERS=4 -DTERMS=2 -DREBOOTS=3 -DLOSSES=1 -DCANDIDACIES=2 -DENTRIES=1
check_result safe -DVOTERS=4 "${recovery[@]}"
check_result safe "${deposit[@]}" -DTERMS=2 -DCANDIDACIES=2
check_result safe -DVOTERS=3 "${recovery[@]}" -DDEPOSITS=1
check_result safe -DVOTERS=3 "${recovery[@]}"
check_result safe -DVOTERS=5 "${recovery[@]}" -DCANDIDACIES=2
check_result safe "${partition[@]}"
check_result safe -DVOTERS=4 "${recovery[@]}" -DPARTITIONED=1
check_result safe -DVOTERS=5 -DRECOVERY=1 -DPARTITIONED=2 -DLOSSES=0 -DREBOOTS=0 -DTERMS=2 -DCANDIDACIES=2 -DENTRIES=1
check_result safe "${paused_server[@]}"
check_result safe "${moved_server[@]}" -DPAUSES=1
check_result safe "${two_moved_servers[@]}"
check_result safe -DVOTERS=3
check_result safe "${five_voters[@]}" -DLOSSES=1
check_result safe "${five_voters[@]}" -DLOSSES=1 -DCANDIDACIES=2 -DMOVES=1
