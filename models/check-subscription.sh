#!/usr/bin/env bash
# Searches models/subscription.pml exhaustively with Spin (Debian packages spin and gcc).
# Without arguments it runs the standard checks; with arguments, such as -DCOMMITS=4, one search.
set -euo pipefail
model="$(dirname "$(readlink -f "$0")")/subscription.pml"
source "$(dirname "$model")/search.sh"

for mutation in UNLIMITED_RESET DROPPED_AT_CLOSE REWOUND_POSITION CLEARED_BY_RESET CONFIRMED_EARLY CLEARED_EARLY; do
  check_result violated "-D$mutation"
done
check_result safe -DSUBSCRIBERS=2
check_result safe -DCOMMITS=3
check_result safe -DRESETS=2
check_result safe -DSUBSCRIBERS=3
