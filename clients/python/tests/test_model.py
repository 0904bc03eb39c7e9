"""Seeded random operations, agent restarts and forks give the same results as on a FileStorage.

``TIDEMARK_MODEL_SEEDS=1,2,3`` selects other seeds.
"""

import os
import random
import signal
from contextlib import closing

import pytest
import transaction
import ZODB
from BTrees.IIBTree import IITreeSet
from BTrees.Length import Length
from helpers import Resource, call_in_child, open_database
from persistent.mapping import PersistentMapping
from ZODB.POSException import ConflictError

SEEDS = [int(seed) for seed in os.environ.get("TIDEMARK_MODEL_SEEDS", "1,2").split(",")]
STEP_COUNT = 1500
CONNECTION_COUNT = 3
PAGE_COUNT = 6
OPERATION_WEIGHTS = {
    "read": 20,
    "write": 8,
    "create": 6,
    "increment": 8,
    "toggle_key": 8,
    "read_current": 4,
    "discard_change": 2,
    "savepoint": 3,
    "roll_back": 3,
    "minimize_cache": 4,
    "commit": 16,
    "abort": 3,
    "begin": 4,
    "reopen": 2,
}


class Client:
    """One connection. Each operation takes a random integer, and returns what it observed."""

    def __init__(self, database, explicit):
        self.database = database
        self.manager = transaction.TransactionManager(explicit)
        self.connection = database.open(self.manager)
        self.manager.begin()
        self.last_savepoint = None

    def run_operation(self, name, number):
        try:
            return getattr(self, name)(number)
        except ConflictError:
            self.abort(number)
            return "conflict"

    def get_page(self, number):
        return self.connection.root()["pages"][number % PAGE_COUNT]

    def read(self, number):
        root, page = self.connection.root(), self.get_page(number)
        return page["value"], page["child"]["value"], root["count"](), list(root["keys"])

    def read_all(self):
        return [self.read(index) for index in range(PAGE_COUNT)]

    def write(self, number):
        self.get_page(number)["value"] = number

    def create(self, number):
        self.get_page(number)["child"] = PersistentMapping(value=number)

    def increment(self, number):
        self.connection.root()["count"].change(number)

    def toggle_key(self, number):
        keys, key = self.connection.root()["keys"], number % 40
        (keys.remove if key in keys else keys.add)(key)

    def read_current(self, number):
        page = self.get_page(number)
        page._p_activate()
        self.connection.readCurrent(page)

    def discard_change(self, number):
        self.write(number)
        self.get_page(number)._p_invalidate()

    def savepoint(self, _):
        self.last_savepoint = self.manager.savepoint()

    def roll_back(self, _):
        if self.last_savepoint is not None:
            self.last_savepoint.rollback()
            self.last_savepoint = None

    def minimize_cache(self, _):
        self.connection.cacheMinimize()

    def commit(self, _):
        self.manager.commit()
        self.start_transaction()

    def abort(self, _):
        self.manager.abort()
        self.start_transaction()

    def begin(self, _):
        self.manager.abort()
        self.manager.begin()
        self.last_savepoint = None

    def reopen(self, _):
        self.manager.abort()
        self.connection.close()
        self.connection = self.database.open(self.manager)
        self.start_transaction()

    def start_transaction(self):
        self.last_savepoint = None
        if self.manager.explicit:
            self.manager.begin()

    def run_transaction(self, operations):
        self.begin(0)
        return [self.run_operation(*operation) for operation in [*operations, ("commit", 0)]]


def create_clients(database):
    with database.transaction() as connection:
        pages = [
            PersistentMapping(value=0, child=PersistentMapping(value=0)) for _ in range(PAGE_COUNT)
        ]
        connection.root().update(pages=pages, count=Length(), keys=IITreeSet(range(0, 40, 2)))
    return [Client(database, explicit=index == 0) for index in range(CONNECTION_COUNT)]


def draw_operation(generator):
    (name,) = generator.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))
    return name, generator.randrange(1000)


def compare_in_child(generator, client, model_database):
    """A child process commits on an inherited connection, whose transaction the parent keeps."""
    operations = [("create", generator.randrange(1000))]
    operations += [draw_operation(generator) for _ in range(5)]
    model_client = Client(model_database, client.manager.explicit)
    expected = model_client.run_transaction(operations)
    model_client.manager.abort()
    model_client.connection.close()
    assert call_in_child(lambda: client.run_transaction(operations)) == expected


@pytest.mark.parametrize("seed", SEEDS)
def test_results_equal_those_of_a_file_storage(deployment, tmp_path, seed):
    generator = random.Random(seed)
    restart_steps = generator.sample(range(STEP_COUNT), 4)
    with (
        open_database(deployment) as database,
        closing(ZODB.DB(str(tmp_path / "Model.fs"))) as model_database,
    ):
        pairs = list(zip(create_clients(database), create_clients(model_database), strict=True))
        conflict_count = fork_count = 0
        for step in range(STEP_COUNT):
            client, model_client = generator.choice(pairs)
            operation = draw_operation(generator)
            if step in restart_steps[:2]:
                deployment.restart_agent(generator.choice([signal.SIGKILL, signal.SIGTERM]))
            elif step in restart_steps[2:]:
                for each in client, model_client:
                    each.begin(0)
                    each.increment(1)
                client.manager.get().join(Resource(on_finish=deployment.restart_agent))
                operation = "commit", 0
            # A savepoint's temporary file would be shared with the child.
            elif generator.random() < 0.03 and client.connection._savepoint_storage is None:
                compare_in_child(generator, client, model_database)
                fork_count += 1
            expected = model_client.run_operation(*operation)
            assert client.run_operation(*operation) == expected, f"step {step}: {operation}"
            conflict_count += expected == "conflict"
        for client, model_client in pairs:
            client.begin(0)
            model_client.begin(0)
            assert client.read_all() == model_client.read_all()
            client.manager.explicit = model_client.manager.explicit = False
        assert conflict_count > 10 and fork_count > 10
