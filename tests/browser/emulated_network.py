"""A viewer's access link for Chromium: a SOCKS5 proxy to loopback ports, with one rate and one round-trip time."""

import asyncio
import contextlib
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass

CHUNK_LENGTH = 8192
QUEUED_CHUNK_COUNT = 32  # More than 20 Mbit/s carry in 80 ms.
RECEIVE_BUFFER_LENGTH = 131072  # Small, so that a server notices a slow link.
POLL_INTERVAL_S = 0.01


@dataclass
class Trigger:
    port: int
    remaining_bytes: int
    action: Callable[[], None]


class EmulatedNetwork:
    """The whole round-trip time delays what servers send, and a connection's handshake costs one more."""

    def __init__(self, rate_mbit: float, round_trip_s: float) -> None:
        self.rate_mbit = rate_mbit
        self.silent_ports: set[int] = set()  # They deliver nothing, and continue when they are removed.
        self.is_down = False  # All ports are silent.
        self.byte_counts: Counter[int] = Counter()  # Delivered, by port.
        self.port = 0
        self._round_trip_s = round_trip_s
        self._idle_time = 0.0
        self._trigger: Trigger | None = None
        self._connections: dict[asyncio.Task[None], int] = {}

    @contextlib.contextmanager
    def run_proxy(self) -> Iterator[None]:
        stop_event = threading.Event()

        async def serve_connections() -> None:
            async with await asyncio.start_server(self._relay_connection, sock=listener):
                await asyncio.to_thread(stop_event.wait)

        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
            thread = threading.Thread(target=asyncio.run, args=(serve_connections(),))
            thread.start()
            try:
                yield
            finally:
                stop_event.set()
                thread.join()

    def list_chromium_flags(self) -> list[str]:
        """Only the host name "localhost" bypasses the proxy."""
        return [f"--proxy-server=socks5://127.0.0.1:{self.port}", "--proxy-bypass-list=<-loopback>;localhost"]

    def set_trigger(self, port: int, byte_count: int, action: Callable[[], None]) -> None:
        """Calls `action` on the proxy's thread once `port` has delivered `byte_count` more bytes."""
        self._trigger = Trigger(port, byte_count, action)

    def drop_connections(self, port: int) -> None:
        """Also discards their queued bytes. Call it from a trigger's action."""
        for task, task_port in self._connections.items():
            if task_port == port:
                task.cancel()

    async def _relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            await reader.readexactly((await reader.readexactly(2))[1])
            writer.write(b"\5\0")
            host = await reader.readexactly((await reader.readexactly(5))[4])  # Chromium always sends a name.
            port = int.from_bytes(await reader.readexactly(2))
            if host != b"127.0.0.1":
                return
            await asyncio.sleep(self._round_trip_s)
            await self._wait_for_path(port)
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(server_writer):
                server_socket = server_writer.get_extra_info("socket")
                server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_LENGTH)
                writer.write(b"\5\0\0\1" + bytes(6))
                queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(QUEUED_CHUNK_COUNT)
                uplink = asyncio.create_task(self._send_requests(port, reader, server_writer))
                downlink = asyncio.create_task(self._deliver_chunks(port, queue, writer))
                receiver = asyncio.create_task(self._receive_chunks(server_reader, queue))
                self._connections[downlink] = port
                await asyncio.wait([uplink, downlink], return_when=asyncio.FIRST_COMPLETED)
                del self._connections[downlink]
                for task in (uplink, downlink, receiver):
                    task.cancel()

    async def _wait_for_path(self, port: int) -> float:
        """Returns the time at which the path has returned, or 0 if it has worked at once."""
        return_time = 0.0
        while self.is_down or port in self.silent_ports:
            await asyncio.sleep(POLL_INTERVAL_S)
            return_time = time.monotonic()
        return return_time

    async def _send_requests(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_LENGTH):
                await self._wait_for_path(port)
                writer.write(chunk)

    async def _receive_chunks(self, reader: asyncio.StreamReader, queue: asyncio.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_LENGTH):
                await queue.put((time.monotonic() + self._round_trip_s, chunk))
        await queue.put((time.monotonic() + self._round_trip_s, b""))

    async def _deliver_chunks(
        self, port: int, queue: asyncio.Queue[tuple[float, bytes]], writer: asyncio.StreamWriter
    ) -> None:
        while True:
            arrival_time, chunk = await queue.get()
            await asyncio.sleep(arrival_time - time.monotonic())
            ready_time = max(arrival_time, await self._wait_for_path(port))
            if not chunk:
                return
            # The link's clock ignores when this task runs, so a busy host does not lower the rate.
            self._idle_time = max(self._idle_time, ready_time) + 8 * len(chunk) / (1e6 * self.rate_mbit)
            await asyncio.sleep(self._idle_time - time.monotonic())
            writer.write(chunk)
            self.byte_counts[port] += len(chunk)
            if (trigger := self._trigger) and trigger.port == port:
                trigger.remaining_bytes -= len(chunk)
                if trigger.remaining_bytes <= 0:
                    self._trigger = None
                    trigger.action()
