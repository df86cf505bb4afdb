"""A TCP proxy on loopback that delays data, and whose connections a test can reset."""

import asyncio
import math
import threading
from contextlib import suppress


class DelayedLink:
    """A context manager. Clients connect to `port`."""

    def __init__(self, target_port, round_trip_s, bytes_per_s=math.inf):
        self.bytes_per_s = bytes_per_s
        self.target_port = target_port
        self.delay_s = round_trip_s / 2
        self.writers = []
        self.half_open_writers = []
        self.is_listening = threading.Event()
        self.thread = threading.Thread(target=lambda: asyncio.run(self.serve_clients()))

    def __enter__(self):
        self.thread.start()
        self.is_listening.wait()
        return self

    def __exit__(self, *exception):
        self.reset_connections()
        self.loop.call_soon_threadsafe(self.is_stopped.set)
        self.thread.join()

    def reset_connections(self):
        while self.writers:
            self.loop.call_soon_threadsafe(self.writers.pop().transport.abort)

    def reset_clients(self):
        """The server's ends of the connections stay open."""
        clients, servers = self.writers[::2], self.writers[1::2]
        self.half_open_writers += servers
        for writer in clients:
            self.loop.call_soon_threadsafe(writer.transport.abort)

    async def serve_clients(self):
        self.loop = asyncio.get_running_loop()
        self.is_stopped = asyncio.Event()
        server = await asyncio.start_server(self.relay_connection, "127.0.0.1", 0)
        self.port = server.sockets[0].getsockname()[1]
        self.is_listening.set()
        await self.is_stopped.wait()
        server.close()

    async def relay_connection(self, client_reader, client_writer):
        with suppress(OSError, asyncio.CancelledError):
            self.writers.append(client_writer)
            reader, writer = await asyncio.open_connection("127.0.0.1", self.target_port)
            self.writers.append(writer)
            await asyncio.gather(
                self.copy_stream(client_reader, writer), self.copy_stream(reader, client_writer)
            )
        client_writer.close()

    async def copy_stream(self, reader, writer):
        def write_data(data):
            if not writer.is_closing():
                writer.write(data)

        with suppress(OSError):
            while data := await reader.read(int(min(1 << 16, self.bytes_per_s / 20))):
                await asyncio.sleep(len(data) / self.bytes_per_s)
                self.loop.call_later(self.delay_s, write_data, data)
        if writer not in self.half_open_writers:
            self.loop.call_later(self.delay_s, writer.close)
