"""Prints how the clients and servers recovered from an outage of all servers.

Usage: summarize_outage.py DIRECTORY, with the subdirectories of summarize_run.py. A client host
also has the file start, and a server the file restart, each with a time in seconds since 1970.
All printed times are seconds after the first server's restart.
"""

import re
import sys
from collections import Counter
from pathlib import Path

import numpy as np
from summarize_run import Host, format_usage, read_host

TIMELINE_SECONDS = 24


def format_times(times: list[float]) -> str:
    first, half, most, last = np.percentile(times, [0, 50, 90, 100])
    return f"first {first:.2f}, half {half:.2f}, 90% {most:.2f}, last {last:.2f} s of {len(times)}"


def find_first_times(events: list[tuple[int, float]]) -> dict[int, float]:
    """Returns each client's earliest positive time."""
    return {client: time for client, time in sorted(events, key=lambda e: -e[1]) if time > 0}


def print_timeline(records: np.ndarray, ends: np.ndarray, servers: list[Host]) -> None:
    starts = ends - records["elapsed"] / 1e6
    for second in range(TIMELINE_SECONDS):
        ended = records[(ends >= second) & (ends < second + 1)]
        saved = ended[ended["loads"] > 0]
        renders = records[(starts >= second) & (starts < second + 1) & (records["type"] == 0)]
        latency = np.percentile(renders["elapsed"] / 1e3, [50, 99]) if len(renders) else [0, 0]
        print(
            f"  {second:2} s: {(saved['type'] == 0).sum():5} renders,"
            f" {(saved['type'] > 0).sum():5} commits, {len(ended) - len(saved):5} failed;"
            f" new renders p50/p99 {latency[0]:4.0f}/{latency[1]:5.0f} ms; accepted, open, cores",
            *(format_second(server, second) for server in servers),
        )


def format_second(server: Host, second: int) -> str:
    rates = server.compute_rates(second, second + 1)
    sample = min(server.samples, key=lambda sample: abs(sample["time"] - second - 1))
    cores = rates["jvm.user"] + rates["jvm.system"]
    return f"| {rates['tcp.PassiveOpens']:4.0f} {sample['tcp.CurrEstab']:4} {cores:.1f}"


def print_server(server: Host, end: float) -> None:
    rates = server.compute_rates(0, end)
    first, last = server.samples[0], server.samples[-1]
    accepted_count = last["tcp.PassiveOpens"] - first["tcp.PassiveOpens"]
    print(f"  {server.name}: {accepted_count:.0f} accepted; {format_usage(rates)}")
    threads = [(key, value) for key, value in rates.most_common() if key.startswith("thread.")]
    print("    cores:", ", ".join(f"{key[7:]} {value:.2f}" for key, value in threads[:7]))


def main() -> None:
    directories = sorted(Path(sys.argv[1]).iterdir())
    restarts = {
        d: float((d / "restart").read_text()) for d in directories if (d / "restart").exists()
    }
    origin = min(restarts.values())
    servers = [read_host(directory, origin) for directory in restarts]
    hosts, end_arrays, verifications, reset_count = [], [], [], 0
    for directory in directories:
        if (directory / "fleet.log").exists():
            offset = float((directory / "start").read_text()) - origin
            hosts.append(read_host(directory, origin))
            end_arrays.append(hosts[-1].records["end"] / 1e3 + offset)
            log = (directory / "fleet.log").read_text()
            for client, time in re.findall(r" verified client-(\d+) ([\d.]+)$", log, re.M):
                verifications.append((int(client), float(time) + offset))
            reset_count += sum(map(int, re.findall(r" resets \S+ (\d+)$", log, re.M)))
    records, ends = np.concatenate([host.records for host in hosts]), np.concatenate(end_arrays)
    successful = records["loads"] > 0
    verified = find_first_times(verifications)
    served = find_first_times(
        list(zip(records["client"][successful], ends[successful], strict=True))
    )
    commit_ends = ends[successful & (records["type"] > 0) & (ends > 0)]
    print(f"verified: {format_times(list(verified.values()))}")
    print(f"first successful transaction: {format_times(list(served.values()))}")
    print(
        f"first commit {commit_ends.min():.2f} s; {(~successful).sum()} failed of {len(records)};"
        f" {sum(time > 0 for _, time in verifications)} reconnections; {reset_count} cache resets"
    )
    most = float(np.percentile(list(served.values()), 90))
    for server in servers:
        print_server(server, most)
    totals: Counter[str] = Counter()
    for host in hosts:
        totals.update({key: rate / len(hosts) for key, rate in host.compute_rates(0, most).items()})
    print(f"  mean client host: {format_usage(totals)}")
    for client in sorted(served, key=served.__getitem__)[-5:]:
        host = next(host for host in hosts if client in host.records["client"])
        times = sorted(
            round(time, 2) for other, time in verifications if other == client and time > 0
        )
        print(f"  late: {client} on {host.name} served {served[client]:.2f}, verified {times}")
    print_timeline(records, ends, servers)


if __name__ == "__main__":
    main()
