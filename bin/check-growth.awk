# Reads the rows SECONDS,SUBJECT,FIGURE,VALUE of check-endurance, and prints each figure's mean in
# each quarter of `duration` seconds. Exits with 1 if a bounded figure lacks samples in the last two
# quarters, or if its mean in the last is more than 10% above that in the third.
BEGIN {
  bounded_pattern = "^((server-0|job) (live_heap_mib|resident_mib|threads|other_descriptors)" \
    "|bench (live_heap_mib|threads|other_descriptors)|server-. disk_percent_of_live" \
    "|database (max_runs_on_path|runs_per_billion_entries))$"
}

{
  name = $2 " " $3
  if (!(name in is_known)) names[++name_count] = name
  is_known[name] = 1
  quarter = $1 < duration ? int(4 * $1 / duration) + 1 : 4
  if ($4 != "") {
    sums[name, quarter] += $4
    counts[name, quarter]++
  }
}

END {
  printf "%-36s%10s%10s%10s%10s\n", "Mean in quarter", 1, 2, 3, 4
  for (name_index = 1; name_index <= name_count; name_index++) {
    name = names[name_index]
    printf "%-36s", name
    for (quarter = 1; quarter <= 4; quarter++) {
      means[quarter] = counts[name, quarter] ? sums[name, quarter] / counts[name, quarter] : 0
      printf "%10.0f", means[quarter]
    }
    verdict = ""
    if (name ~ bounded_pattern) {
      verdict = "  level"
      if (means[4] > 1.1 * means[3]) verdict = "  GROWS"
      if (!counts[name, 3] || !counts[name, 4]) verdict = "  NO SAMPLES"
      if (verdict != "  level") has_failed = 1
    }
    print verdict
  }
  exit has_failed || !name_count
}
