# Reads the rows SECONDS,SUBJECT,FIGURE,VALUE of check-endurance, and prints each figure's minimum in
# each quarter of `duration` seconds. Exits with 1 if a bounded figure lacks samples in the last two
# quarters, or if its minimum in the last is more than 10% above that in the third. A leak raises the
# minimum; a backlog, a reconnection or a term as primary does not.
BEGIN {
  bounded_pattern = "^((server-0|job) (live_heap_mib|resident_mib|threads|other_descriptors)" \
    "|bench (live_heap_mib|threads|other_descriptors)|server-. disk_percent_of_live" \
    "|(servers|bench|job) sockets|database (max_runs_on_path|runs_per_billion_entries))$"
}

{
  name = $2 " " $3
  if (!(name in is_known)) names[++name_count] = name
  is_known[name] = 1
  quarter = $1 < duration ? int(4 * $1 / duration) + 1 : 4
  if ($4 != "" && (!counts[name, quarter]++ || $4 + 0 < minimums[name, quarter])) {
    minimums[name, quarter] = $4 + 0
  }
}

END {
  printf "%-36s%10s%10s%10s%10s\n", "Minimum in quarter", 1, 2, 3, 4
  for (name_index = 1; name_index <= name_count; name_index++) {
    name = names[name_index]
    printf "%-36s", name
    for (quarter = 1; quarter <= 4; quarter++) printf "%10d", minimums[name, quarter]
    verdict = ""
    if (name ~ bounded_pattern) {
      verdict = "  level"
      if (minimums[name, 4] > 1.1 * minimums[name, 3]) verdict = "  GROWS"
      if (!counts[name, 3] || !counts[name, 4]) verdict = "  NO SAMPLES"
      if (verdict != "  level") has_failed = 1
    }
    print verdict
  }
  exit has_failed || !name_count
}
