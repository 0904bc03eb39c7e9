import re
import subprocess
import sys
from pathlib import Path

from tidemark_zodb import callers


def test_import_fails_if_a_searched_method_is_renamed():
    program = """
from ZODB.Connection import Connection
Connection.beginTransaction = Connection.newTransaction
del Connection.newTransaction
import tidemark_zodb
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert re.search("ImportError: .* Connection.newTransaction", result.stderr)


def test_every_searched_method_is_checked_at_the_import():
    source = "".join(path.read_text() for path in Path(callers.__file__).parent.glob("*.py"))
    searched = set(re.findall(r'find_call(?:er|ing_frame)\((\w+), "(\w+)"\)', source))
    checked = {(owner.__name__, name) for owner, name, _ in callers._SEARCHED_METHODS}
    assert searched - checked == {("type", "_p_invalidate")}  # Any metaclass may define that one.
