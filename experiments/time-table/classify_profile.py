"""Prints the number of CPU samples in each category, by their process and kernel stack.

Usage: perf script -F comm,pid,ip,sym | classify_profile.py JVM_PID...
"""

import re
import sys
from collections import Counter

KERNEL_CATEGORIES = {
    "network": r"\b(tcp_|udp_|sock_|inet_|net_rx|ip_rcv|tun_|virtnet)",
    "disk": r"\b(ext4_|blk_|iomap_|jbd2|filemap_|wb_|virtblk)",
    "scheduling": r"futex|epoll|sched_yield|schedule|eventfd|nanosleep",
    "memory": r"page_fault|mmap|munmap|madvise|fallocate|kswapd|kcompactd",
}


def classify_sample(sample: str, jvm_pids: list[str]) -> str:
    header, _, stack = sample.strip().partition("\n")
    pid = header.split()[-1]
    if pid not in jvm_pids and pid != "0" and not re.match(r"kworker|ksoftirqd|jbd2", header):
        return "other processes"
    for category, pattern in KERNEL_CATEGORIES.items():
        if re.search(pattern, stack) and (pid != "0" or category in ("network", "disk")):
            return category
    if pid == "0":
        return "idle"
    return "other kernel" if stack.strip().startswith("ffff") else "user"


def main() -> None:
    samples = [sample for sample in sys.stdin.read().split("\n\n") if sample.strip()]
    counts = Counter(classify_sample(sample, sys.argv[1:]) for sample in samples)
    print(", ".join(f"{name} {count}" for name, count in counts.most_common()))


if __name__ == "__main__":
    main()
