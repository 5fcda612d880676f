"""The types of the fixtures in tests/conftest.py."""

from collections.abc import Callable
from pathlib import Path

from tests.support.local_cluster import LocalCluster

MakeFilm = Callable[..., Path]
StartCluster = Callable[..., LocalCluster]
