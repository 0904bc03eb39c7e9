"""Resolves ``tidemark:///run/tidemark/agent.sock?read_only=true`` for zodburi."""

import functools
from collections.abc import Callable
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

from ZConfig.datatypes import asBoolean

from tidemark_zodb.storage import TidemarkStorage

_PARSERS: dict[str, Callable[[str], object]] = {
    "read_only": asBoolean,
    "timeout": float,
    "server_sync": asBoolean,
    "pack_gc": asBoolean,
}


def resolve_uri(uri: str) -> tuple[Callable[[], TidemarkStorage], dict[str, str]]:
    """Return a factory of the storage, and the other parameters, which zodburi checks."""
    parts = urlsplit(uri)
    socket_path = unquote(parts.netloc + parts.path)
    if not socket_path:
        raise ValueError(f"{uri} names no socket; expected tidemark:///PATH/OF/agent.sock")
    parameters = dict(parse_qsl(parts.query, keep_blank_values=True))
    options: dict[str, Any] = {}
    for name in _PARSERS.keys() & parameters.keys():
        try:
            options[name] = _PARSERS[name](parameters.pop(name))
        except ValueError as error:
            raise ValueError(f"The parameter {name} of {uri} is invalid: {error}") from error
    return functools.partial(TidemarkStorage, socket_path, **options), parameters
