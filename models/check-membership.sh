#!/usr/bin/env bash
# Searches models/membership.pml exhaustively with Spin (Debian packages spin and gcc).
# Without arguments it runs the standard checks; with arguments, such as -DPLAN=GROWTH, one search.
set -euo pipefail
model="$(dirname "$(readlink -f "$0")")/membership.pml"
source "$(dirname "$model")/search.sh"

check_result violated -DPLAN=REPLACEMENT -DNO_REJOIN_RULE
check_result violated -DPLAN=REPLACEMENT -DUNBOUND_NONCE
check_result violated -DPLAN=THROUGH_TWO_VOTERS -DLOSSES=1
check_result violated -DPLAN=GROWTH -DEARLY_COMPLETION
check_result violated -DPLAN=REPLACEMENT -DEARLY_COMPLETION -DUNCHECKED_VOTERS -DREMOVED_RUNNING
check_result violated -DPLAN=TWO_REPLACEMENTS -DREMOVED_RUNNING
check_result safe -DPLAN=REPLACEMENT
check_result safe -DPLAN=GROWTH
check_result safe -DPLAN=GROWTH -DUNCHECKED_VOTERS
check_result safe -DPLAN=TWO_REPLACEMENTS
check_result safe -DPLAN=REPLACEMENT -DCANDIDACIES=2
