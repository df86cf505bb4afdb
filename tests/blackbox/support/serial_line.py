"""Pseudo-terminals that carry the framing of docs/serial-radio.md, implemented from that page."""

import os
import random
import select
import socket
import termios
import threading
import tty
import zlib
from abc import ABC, abstractmethod
from contextlib import suppress
from pathlib import Path


def encode_packet(datagram: bytes) -> bytes:
    content = datagram + zlib.crc32(datagram).to_bytes(4, "big")
    return b"\xc0" + content.replace(b"\xdb", b"\xdb\xdd").replace(b"\xc0", b"\xdb\xdc") + b"\xc0"


def decode_packet(packet: bytes) -> bytes | None:
    """`packet` excludes the delimiters."""
    content = packet.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb")
    datagram = content[:-4]
    is_intact = content[-4:] == zlib.crc32(datagram).to_bytes(4, "big")
    return datagram if is_intact else None


class Terminal:
    """A pseudo-terminal whose device is at `path` until close(). Its reads do not wait."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.descriptor, self.device_descriptor = os.openpty()
        os.set_blocking(self.descriptor, False)
        tty.setraw(self.device_descriptor)
        attributes = termios.tcgetattr(self.device_descriptor)
        attributes[tty.CC][termios.VMIN] = 0
        termios.tcsetattr(self.device_descriptor, termios.TCSANOW, attributes)
        path.symlink_to(os.ttyname(self.device_descriptor))

    def fileno(self) -> int:
        return self.descriptor

    def read_bytes(self) -> bytes:
        return os.read(self.descriptor, 4096)

    def write_bytes(self, data: bytes) -> None:
        """As on a serial line, the bytes that the receiver has no room for are lost."""
        with suppress(BlockingIOError):
            os.write(self.descriptor, data)

    def close(self) -> None:
        self.path.unlink()
        os.close(self.descriptor)
        os.close(self.device_descriptor)


class SerialLine(ABC):
    """Connects the terminal at `path` with `peer`, and corrupts `noise_fraction` of its writes."""

    def __init__(self, path: Path, peer: Terminal | socket.socket, noise_fraction: float) -> None:
        self.terminal = Terminal(path)
        self.peer = peer
        self.noise_fraction = noise_fraction
        self.random = random.Random(1)
        self.corruption_count = 0
        self.is_closed = threading.Event()
        self.thread = threading.Thread(target=self.run_line)
        self.thread.start()

    def close(self) -> None:
        """Unplugs the device. It may be called again."""
        if self.is_closed.is_set():
            return
        self.is_closed.set()
        self.thread.join()
        self.terminal.close()

    def add_noise(self, data: bytes) -> bytes:
        """Flips a bit, drops bytes or inserts bytes."""
        if not data or self.random.random() >= self.noise_fraction:
            return data
        self.corruption_count += 1
        index = self.random.randrange(len(data))
        replacement, replaced_count = self.random.choice(
            [
                (bytes([data[index] ^ 1 << self.random.randrange(8)]), 1),
                (b"", self.random.randint(1, 20)),
                (self.random.randbytes(self.random.choice([1, 20, 3000])), 0),
            ]
        )
        return data[:index] + replacement + data[index + replaced_count:]

    def run_line(self) -> None:
        while not self.is_closed.is_set():
            readable, _, _ = select.select([self.terminal, self.peer], [], [], 0.05)
            # A socket reports that the medium's port is closed.
            with suppress(ConnectionRefusedError):
                if self.peer in readable:
                    self.terminal.write_bytes(self.add_noise(self.read_from_peer()))
                if self.terminal in readable:
                    self.write_to_peer(self.add_noise(self.terminal.read_bytes()))

    @abstractmethod
    def read_from_peer(self) -> bytes:
        """Returns the next bytes for the terminal."""

    @abstractmethod
    def write_to_peer(self, data: bytes) -> None:
        """Takes the next bytes from the terminal."""


class SerialCable(SerialLine):
    """Connects the terminal at `path` with another terminal."""

    def read_from_peer(self) -> bytes:
        return self.peer.read_bytes()

    def write_to_peer(self, data: bytes) -> None:
        self.peer.write_bytes(data)


class MediumAdapter(SerialLine):
    """Makes the medium look like a radio co-processor on the terminal at `path`."""

    def __init__(self, path: Path, medium_address: str, noise_fraction: float = 0) -> None:
        host, port = medium_address.split(":")
        medium = socket.socket(type=socket.SOCK_DGRAM)
        medium.connect((host, int(port)))
        self.incomplete_packet = b""
        super().__init__(path, medium, noise_fraction)

    def close(self) -> None:
        super().close()
        self.peer.close()

    def read_from_peer(self) -> bytes:
        return encode_packet(self.peer.recv(4096))

    def write_to_peer(self, data: bytes) -> None:
        *packets, self.incomplete_packet = (self.incomplete_packet + data).split(b"\xc0")
        for datagram in filter(None, map(decode_packet, packets)):
            self.peer.send(datagram)
