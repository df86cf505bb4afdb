"""Pseudo-terminals that carry the framing of docs/serial-radio.md, implemented from that page."""

import os
import select
import socket
import termios
import threading
import tty
import zlib
from contextlib import suppress
from pathlib import Path


def encode_packet(datagram: bytes) -> bytes:
    content = datagram + zlib.crc32(datagram).to_bytes(4, "big")
    return b"\xc0" + content.replace(b"\xdb", b"\xdb\xdd").replace(b"\xc0", b"\xdb\xdc") + b"\xc0"


def decode_packet(packet: bytes) -> bytes | None:
    """`packet` excludes the delimiters."""
    content = packet.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb")
    datagram = content[:-4]
    return datagram if datagram and content[-4:] == zlib.crc32(datagram).to_bytes(4, "big") else None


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


class MediumAdapter:
    """Makes the medium look like a radio co-processor on the terminal at `path`."""

    def __init__(self, path: Path, medium_address: str) -> None:
        self.terminal = Terminal(path)
        host, port = medium_address.split(":")
        self.medium = socket.socket(type=socket.SOCK_DGRAM)
        self.medium.connect((host, int(port)))
        self.is_closed = threading.Event()
        self.thread = threading.Thread(target=self.relay_datagrams)
        self.thread.start()

    def close(self) -> None:
        if self.is_closed.is_set():
            return
        self.is_closed.set()
        self.thread.join()
        self.medium.close()
        self.terminal.close()

    def relay_datagrams(self) -> None:
        incomplete_packet = b""
        while not self.is_closed.is_set():
            readable, _, _ = select.select([self.terminal, self.medium], [], [], 0.05)
            # The socket reports that the medium's port is closed.
            with suppress(ConnectionRefusedError):
                if self.medium in readable:
                    self.terminal.write_bytes(encode_packet(self.medium.recv(4096)))
                if self.terminal in readable:
                    received = incomplete_packet + self.terminal.read_bytes()
                    *packets, incomplete_packet = received.split(b"\xc0")
                    for datagram in filter(None, map(decode_packet, packets)):
                        self.medium.send(datagram)
