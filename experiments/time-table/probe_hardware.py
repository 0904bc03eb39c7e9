"""Measures the network, the disk and one core without Tidemark.

Usage: probe_hardware.py serve ADDRESS PORT         answers the next three commands
       probe_hardware.py ping PORT SECONDS HOST...  prints time, host index and round trip in ms
       probe_hardware.py download PORT SECONDS HOST...  uses one connection for each HOST
       probe_hardware.py fetch PORT SECONDS HOST...     the same, for single replies of 4 KiB
       probe_hardware.py local DIRECTORY
"""

import mmap
import os
import socket
import socketserver
import statistics
import sys
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

BLOCK = os.urandom(1 << 20)
REPLY_BYTES = 4096


class ProbeHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with suppress(OSError):
            while request := self.request.recv(1):
                while request == b"d":
                    self.request.sendall(BLOCK)
                self.request.sendall(BLOCK[:REPLY_BYTES] if request == b"f" else request)


def print_round_trips(port: int, seconds: float, hosts: list[str]) -> None:
    connections = [socket.create_connection((host, port)) for host in hosts]
    deadline = time.time() + seconds
    while time.time() < deadline:
        for index, connection in enumerate(connections):
            start = time.perf_counter()
            connection.sendall(b"p")
            connection.recv(1)
            print(
                f"{time.time():.2f} {index} {(time.perf_counter() - start) * 1e3:.3f}", flush=True
            )
            time.sleep(0.05)


def measure_download(host: str, port: int, seconds: float) -> float:
    buffer, byte_count = bytearray(len(BLOCK)), 0
    with socket.create_connection((host, port)) as connection:
        connection.sendall(b"d")
        deadline = time.time() + seconds
        while time.time() < deadline:
            byte_count += connection.recv_into(buffer)
    return byte_count / seconds / 1e6


def measure_reply_rate(host: str, port: int, seconds: float) -> float:
    reply_count = 0
    with socket.create_connection((host, port)) as connection:
        deadline = time.time() + seconds
        while time.time() < deadline:
            connection.sendall(b"f")
            connection.recv(REPLY_BYTES, socket.MSG_WAITALL)
            reply_count += 1
    return reply_count / seconds


def measure_write_seconds(descriptor: int, size: int, count: int) -> list[float]:
    buffer, durations = mmap.mmap(-1, size), []
    buffer.write((BLOCK * 4)[:size])
    for index in range(count):
        start = time.perf_counter()
        os.pwrite(descriptor, buffer, index * size)
        durations.append(time.perf_counter() - start)
    return durations


def print_local_speeds(directory: str) -> None:
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        disk_rate = (4 << 20) * 128 / sum(measure_write_seconds(descriptor, 4 << 20, 128)) / 1e6
        sync_millis = statistics.median(measure_write_seconds(descriptor, 16 << 10, 500)) * 1e3
        os.close(descriptor)
    start = time.perf_counter()
    zlib.compress(BLOCK * 20)
    zlib_rate = len(BLOCK) * 20 / (time.perf_counter() - start) / 1e6
    print(
        f"disk {disk_rate:.0f} MB/s, sync of 16 KiB {sync_millis:.2f} ms, zlib {zlib_rate:.0f} MB/s"
    )


def main() -> None:
    match sys.argv[1:]:
        case ["serve", address, port]:
            socketserver.ForkingTCPServer.request_queue_size = 128
            socketserver.ForkingTCPServer.max_children = 1024
            socketserver.ForkingTCPServer((address, int(port)), ProbeHandler).serve_forever()
        case ["ping", port, seconds, *hosts]:
            print_round_trips(int(port), float(seconds), hosts)
        case ["download", port, seconds, *hosts]:
            with ThreadPoolExecutor(len(hosts)) as pool:
                rates = pool.map(lambda h: measure_download(h, int(port), float(seconds)), hosts)
                print(*(f"{rate:.1f}" for rate in rates), "MB/s")
        case ["fetch", port, seconds, *hosts]:
            with ThreadPoolExecutor(len(hosts)) as pool:
                rates = pool.map(lambda h: measure_reply_rate(h, int(port), float(seconds)), hosts)
                print(f"{sum(rates):.0f} replies/s")
        case ["local", directory]:
            print_local_speeds(directory)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
