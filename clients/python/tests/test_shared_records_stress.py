"""Commits, evictions and kills of the agent race with checked reads of forked workers."""

import multiprocessing
import random
import time

from helpers import open_connection, open_database, wait_until
from persistent.list import PersistentList
from persistent.mapping import PersistentMapping
from transaction.interfaces import TransientError
from ZODB.POSException import StorageError

from tidemark_zodb import shared_records

_PAGE_COUNT = 200
_READER_COUNT = 2
_HITS_PER_AGENT = 10_000
_COMMITS_PER_AGENT = 60
_CONTEXT = multiprocessing.get_context("fork")


def create_content(index, version):
    return f"{index}:{version};" * (20 + (index + version) % 130)


def choose_index(generator):
    return int(_PAGE_COUNT * generator.random() ** 4)


class Workload:
    """Each commit changes some pages, and the list of all pages' versions."""

    def __init__(self, database):
        self.manager, self.root = open_connection(database)
        with self.manager:
            self.root["versions"] = PersistentList([0] * _PAGE_COUNT)
            self.root["pages"] = pages = [
                PersistentMapping(content=create_content(index, 0)) for index in range(_PAGE_COUNT)
            ]
        self.pages, self.versions = pages, self.root["versions"]
        self.saved_version = _CONTEXT.RawValue("q")
        self.hit_counts = _CONTEXT.RawArray("q", _READER_COUNT)
        self.errors = _CONTEXT.SimpleQueue()

    def write_pages(self, generator):
        with self.manager:
            version = max(self.versions) + 1
            for index in (choose_index(generator) for _ in range(3)):
                self.pages[index]["content"] = create_content(index, version)
                self.versions[index] = version
        self.saved_version.value = version
        time.sleep(generator.random() * 0.01)

    def check_pages(self, generator):
        saved_version = self.saved_version.value
        self.manager.begin()
        assert max(self.versions) >= saved_version, "The snapshot lacks a saved commit"
        for _ in range(generator.choice([1, 1, 10, 300])):
            index = choose_index(generator)
            self.pages[index]._p_deactivate()
            expected = create_content(index, self.versions[index])
            assert self.pages[index]["content"] == expected, f"Page {index} is wrong"

    def run_reader(self, reader_index):
        generator = random.Random(reader_index)
        unpack_header = shared_records._unpack_entry_header
        find_record = shared_records.SharedRecords.find_record

        def unpack_and_pause(mapping, offset):
            """Simulate a preemption between reading an entry's header and its record."""
            header = unpack_header(mapping, offset)
            if generator.random() < 0.001:
                time.sleep(0.05)
            return header

        def find_and_count(records, oid):
            found = find_record(records, oid)
            self.hit_counts[reader_index] += found is not None
            return found

        shared_records._unpack_entry_header = unpack_and_pause
        shared_records.SharedRecords.find_record = find_and_count
        self.repeat_step(lambda: self.check_pages(generator))

    def run_writer(self):
        generator = random.Random(_READER_COUNT)
        self.repeat_step(lambda: self.write_pages(generator), StorageError)

    def repeat_step(self, step, *tolerated_errors):
        while True:
            try:
                step()
            except (TransientError, *tolerated_errors):
                self.manager.abort()
            except Exception as error:
                self.errors.put(repr(error)[:200])
                return

    def wait_for_progress(self):
        min_hit_count = sum(self.hit_counts) + _HITS_PER_AGENT
        min_version = self.saved_version.value + _COMMITS_PER_AGENT
        wait_until(
            lambda: (
                not self.errors.empty()
                or (
                    sum(self.hit_counts) >= min_hit_count
                    and self.saved_version.value >= min_version
                )
            )
        )


def find_error(deployment, agent_count):
    """Return the first wrong read while ``agent_count`` agents serve in turn, or None."""
    with open_database(deployment, timeout=60) as database:
        workload = Workload(database)
        processes = [_CONTEXT.Process(target=workload.run_writer)] + [
            _CONTEXT.Process(target=workload.run_reader, args=[index])
            for index in range(_READER_COUNT)
        ]
        for process in processes:
            process.start()
        try:
            for agent_index in range(agent_count):
                if agent_index > 0:
                    deployment.restart_agent()
                workload.wait_for_progress()
                if not workload.errors.empty():
                    return workload.errors.get()
            return None
        finally:
            for process in processes:
                process.kill()
                process.join()


def test_reads_are_right(create_deployment):
    assert find_error(create_deployment(shared_memory_size="64KiB"), agent_count=3) is None


def test_planted_omission_of_the_overwrite_check_is_found(create_deployment, monkeypatch):
    monkeypatch.setattr(shared_records, "_MIN_POSITION_INDEX", 7)  # This word is always 0.
    assert find_error(create_deployment(shared_memory_size="64KiB"), agent_count=20) is not None
