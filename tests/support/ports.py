"""Ports for servers that cannot report the one that the kernel has chosen for them."""

import contextlib
import socket
from collections.abc import Iterator


@contextlib.contextmanager
def reserve_loopback_address() -> Iterator[str]:
    """Yields HOST:PORT. Meanwhile the kernel assigns the port to no socket, but one with SO_REUSEADDR can bind it."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"
