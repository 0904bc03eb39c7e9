import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping


@pytest.mark.parametrize("node_count", [10, 100])
def test_retried_transaction_commits_beside_an_editor(deployment, node_count):
    with open_database(deployment) as database, ThreadPoolExecutor() as executor:
        batch, root = open_connection(database)
        root["nodes"] = [PersistentMapping() for _ in range(node_count)]
        batch.commit()

        def edit_first_node():
            manager, editor_root = open_connection(database)
            manager.run(lambda: editor_root["nodes"][0].update(is_edited=True), 100)

        edits = []

        def update_all_nodes():
            for node in root["nodes"]:
                node["is_indexed"] = True
            # Without a reservation this edit is saved, and the attempt conflicts. The sleep makes
            # such an attempt as long as a reserved one.
            edits.append(executor.submit(edit_first_node))
            wait(edits, timeout=0.3)
            if edits[-1].done():
                time.sleep(0.3)

        batch.run(update_all_nodes, 20)
        for edit in edits:
            edit.result()
        batch.begin()
        assert dict(root["nodes"][0]) == {"is_indexed": True, "is_edited": True}
