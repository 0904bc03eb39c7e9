"""Prints the cumulative counters of this host and one JVM each second, as lines of JSON.

Usage: sample_host.py PID [METRICS_URL]. Exits when PID has exited. An https URL needs
TIDEMARK_CERTIFICATES.
"""

import json
import os
import re
import ssl
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
DISK_FIELDS = {"read_sectors": 5, "writes": 7, "written_sectors": 9, "write_ms": 10, "busy_ms": 12}


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_counters(pid: str) -> dict[str, float]:
    counters: dict[str, float] = {"time": time.time()}
    for state, ticks in zip(CPU_STATES, read_rows("/proc/stat")[0][1:], strict=False):
        counters[f"cpu.{state}"] = int(ticks) / 100
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    counters["jvm.user"], counters["jvm.system"] = int(fields[11]) / 100, int(fields[12]) / 100
    for row in read_rows("/proc/diskstats"):
        if int(row[9]):
            counters |= {f"disk.{row[2]}.{name}": int(row[i]) for name, i in DISK_FIELDS.items()}
    for row in read_rows("/proc/net/dev")[2:]:
        counters[f"net.{row[0]}received"], counters[f"net.{row[0]}sent"] = int(row[1]), int(row[9])
    names, values = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:")
    for name in ["OutSegs", "RetransSegs", "PassiveOpens", "CurrEstab"]:
        counters[f"tcp.{name}"] = int(values[names.index(name)])
    for resource in ["cpu", "io"]:
        total = read_rows(f"/proc/pressure/{resource}")[0][-1]
        counters[f"pressure.{resource}"] = int(total.removeprefix("total=")) / 1e6
    return counters


def add_thread_times(pid: str, previous: dict[str, int], totals: dict[str, float]) -> None:
    """Adds each thread's CPU time since the last call to the total of its thread name."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            key = "thread." + re.sub(r"[-#\d]+$", "", (task / "comm").read_text().strip())
            nanos = int((task / "schedstat").read_text().split()[0])
            totals[key] = totals.get(key, 0) + (nanos - previous.get(task.name, 0)) / 1e9
            previous[task.name] = nanos


def create_tls_context() -> ssl.SSLContext | None:
    directory = os.environ.get("TIDEMARK_CERTIFICATES")
    if directory is None:
        return None
    context = ssl.create_default_context(cafile=f"{directory}/ca.crt")
    context.load_cert_chain(f"{directory}/tls.crt", f"{directory}/tls.key")
    return context


def read_metrics(url: str, context: ssl.SSLContext | None) -> dict[str, float]:
    with suppress(OSError), urllib.request.urlopen(url, timeout=2, context=context) as response:
        lines = response.read().decode().splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("tidemark_"))
        return {name: float(value) for name, value in pairs}
    return {}


def main() -> None:
    pid = sys.argv[1]
    context = create_tls_context()
    previous: dict[str, int] = {}
    thread_totals: dict[str, float] = {}
    with suppress(FileNotFoundError, ProcessLookupError):
        while True:
            sample = read_counters(pid)
            add_thread_times(pid, previous, thread_totals)
            for url in sys.argv[2:]:
                sample |= read_metrics(url, context)
            print(json.dumps(sample | thread_totals), flush=True)
            time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
