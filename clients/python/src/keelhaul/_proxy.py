"""Connections through $HTTPS_PROXY. The rules are Go's, so that one $NO_PROXY suits every client. urllib knows no ranges."""

import os
import socket
from base64 import b64encode
from contextlib import suppress
from http.client import HTTPException, HTTPResponse
from ipaddress import ip_address, ip_network
from urllib.parse import SplitResult, unquote, urlsplit


def proxy_for(host: str, port: int) -> SplitResult | None:
    proxy = _variable("HTTPS_PROXY")
    exempt = ["127.0.0.0/8", "::1", *_variable("NO_PROXY").lower().split(",")]
    if not proxy or host == "localhost" or any(_matches(entry.strip(), host, port) for entry in exempt):
        return None
    with suppress(ValueError):
        url = urlsplit(proxy if "://" in proxy else "http://" + proxy)
        if url.scheme == "http" and url.hostname and url.port != 0:
            return url
    raise OSError("$HTTPS_PROXY must be like http://HOST:PORT, or $NO_PROXY have the nodes")


def tunnel(proxy: SplitResult, address: tuple[str, int], timeout: float, _source: None) -> socket.socket:
    host, port = address
    target = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    head = f"CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n".encode()
    if proxy.username is not None:
        user = unquote(f"{proxy.username}:{proxy.password or ''}")
        head += b"Proxy-Authorization: Basic %b\r\n" % b64encode(user.encode())
    try:
        with socket.create_connection((proxy.hostname, proxy.port or 80), timeout) as sock:
            sock.sendall(head + b"\r\n")
            with HTTPResponse(sock) as response:  # which takes none of the node's bytes: in TLS the client speaks first
                response.begin()
            if response.status != 200:
                raise OSError(f"it answered {response.status}")
            return sock.dup()
    except (OSError, HTTPException) as error:
        kind = TimeoutError if isinstance(error, TimeoutError) else OSError
        raise kind(f"$HTTPS_PROXY gives no connection to {target}: {error}") from error


def _variable(name: str) -> str:
    return os.environ.get(name) or os.environ.get(name.lower(), "")


def _matches(entry: str, host: str, port: int) -> bool:
    bare_ipv6 = entry.count(":") > 1 and "]" not in entry
    name = entry if bare_ipv6 else entry.removesuffix(f":{port}").strip("[]")
    with suppress(ValueError):
        return ip_address(host) in ip_network(name, strict=False)
    parent = name.removeprefix("*").removeprefix(".")
    return entry == "*" or host == name or bool(parent) and host.endswith("." + parent)
