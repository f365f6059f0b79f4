"""One connection to a node, whose wait another thread can end."""

import socket
import ssl
import threading
from contextlib import suppress
from http.client import HTTPS_PORT, HTTPConnection


class Connection(HTTPConnection):
    def __init__(self, address: str, tls: ssl.SSLContext | None, first_address: int) -> None:
        """Of a name's addresses, the given one is dialled first."""
        if tls:
            self.default_port = HTTPS_PORT
        super().__init__(address)
        self._tls, self._first_address = tls, first_address
        self._lock = threading.Lock()  # keeps `interrupt` from a descriptor that has been closed, and is another's by now
        self._interrupted = False

    def connect(self) -> None:
        found = socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM)
        first = self._first_address % len(found)
        *others, last = found[first:] + found[:first]
        for family, _, _, _, address in others:
            with suppress(OSError):
                self._dial(family, address)
                break
        else:
            self._dial(last[0], last[4])
        if self._tls:
            with self._lock:
                self.sock = self._tls.wrap_socket(self.sock, server_hostname=self.host, do_handshake_on_connect=False)
            self.sock.do_handshake()

    def interrupt(self) -> None:
        """Have the wait for a connection or for an answer fail at once."""
        with self._lock, suppress(OSError):
            self._interrupted = True
            if self.sock:
                socket.socket.shutdown(self.sock, socket.SHUT_RDWR)  # that of TLS would first go back to plain text

    def close(self) -> None:
        with self._lock:
            super().close()

    def _dial(self, family: int, address: tuple[object, ...]) -> None:
        self.close()
        if self._interrupted:
            raise ConnectionAbortedError("another node has taken over")
        self.sock = socket.socket(family, socket.SOCK_STREAM)
        self.sock.settimeout(self.timeout)
        self.sock.connect(address)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
