"""What every release's ZODB fixture holds. As a program, writes it through the given socket."""

import sys

import transaction
import ZODB
from BTrees.Length import Length
from BTrees.OOBTree import OOBTree
from persistent.mapping import PersistentMapping

from tidemark_zodb import TidemarkStorage

ARTICLE_COUNT = 500


def add_articles(root, numbers):
    for number in numbers:
        article = PersistentMapping(title=f"Title {number}", author=root["author"])
        root["articles"][f"article-{number}"] = article
        root["count"].change(1)


def write_contents(socket_path):
    database = ZODB.DB(TidemarkStorage(socket_path))
    root = database.open().root()
    root.update(articles=OOBTree(), count=Length(), author=PersistentMapping(name="Größe"))
    for start in range(0, ARTICLE_COUNT, 100):
        add_articles(root, range(start, start + 100))
        transaction.commit()
    database.close()


if __name__ == "__main__":
    write_contents(sys.argv[1])
