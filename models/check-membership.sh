#!/usr/bin/env bash
# Searches models/membership.pml exhaustively with Spin (Debian packages spin and gcc).
# Without arguments it runs the standard checks; with arguments, such as -DPLAN=GROWTH, one search.
set -euo pipefail
model="$(dirname "$(readlink -f "$0")")/membership.pml"
source "$(dirname "$model")/search.sh"

first_leader_only=(-DLEADERS=1 -DBARRIERS=0)
check_result violated -DPLAN=REPLACEMENT -DNO_REJOIN_RULE
check_result violated -DPLAN=THROUGH_TWO_VOTERS -DLOSSES=1 -DNO_OLD_MAJORITY
check_result violated -DPLAN=GROWTH "${first_leader_only[@]}" -DNO_OLD_MAJORITY
check_result violated -DPLAN=TWO_REPLACEMENTS "${first_leader_only[@]}" -DREMOVED_RUNNING
check_result safe -DPLAN=GROWTH "${first_leader_only[@]}"
check_result violated -DPLAN=GROWTH "${first_leader_only[@]}" -DUNCHECKED_VOTERS
for mutation in KEPT_SWITCH EARLY_SWITCH; do
  check_result violated -DPLAN=REPLACEMENT "${first_leader_only[@]}" -DSWITCHES=2 "-D$mutation"
done
check_result safe -DPLAN=REPLACEMENT "${first_leader_only[@]}" -DSWITCHES=2
check_result safe -DPLAN=GROWTH "${first_leader_only[@]}" -DSWITCHES=2 -DLOSSES=1
check_result safe -DPLAN=TWO_REPLACEMENTS -DLEADERS=1
check_result safe -DPLAN=REPLACEMENT
