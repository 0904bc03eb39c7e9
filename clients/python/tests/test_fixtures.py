"""Opens the ZODB data that each release wrote. A fixture is never rewritten."""

import tarfile
import tempfile
from pathlib import Path

import pytest
import ZODB
from deployment import Deployment
from fixture_contents import ARTICLE_COUNT, add_articles
from transaction import TransactionManager

from tidemark_zodb import TidemarkStorage

ARCHIVES = sorted((Path(__file__).parent / "fixtures").iterdir())


def assert_articles(root, article_count):
    assert root["count"]() == article_count
    assert {slug: article["title"] for slug, article in root["articles"].items()} == {
        f"article-{number}": f"Title {number}" for number in range(article_count)
    }
    assert all(article["author"] is root["author"] for article in root["articles"].values())
    assert root["author"]["name"] == "Größe"


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_released_data_reads_and_takes_writes(archive):
    with tempfile.TemporaryDirectory() as name, Deployment(Path(name), 1) as deployment:
        with tarfile.open(archive) as files:
            files.extractall(name, filter="data")
        deployment.run("import", "--servers", deployment.servers, "--input", Path(name, "export"))
        database = ZODB.DB(TidemarkStorage(deployment.socket_path))
        first, second = TransactionManager(), TransactionManager()
        root, other_root = database.open(first).root(), database.open(second).root()
        assert_articles(root, ARTICLE_COUNT)

        # The conflict on the counter is merged from a revision that the release wrote.
        other_root["count"].change(0)
        add_articles(root, range(ARTICLE_COUNT, ARTICLE_COUNT + 100))
        first.commit()
        second.commit()
        second.begin()
        assert_articles(other_root, ARTICLE_COUNT + 100)
        database.close()
        deployment.run("verify", "--servers", deployment.servers)
