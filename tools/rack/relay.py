"""Lets the controllers, which run outside, dial a listener on a hypervisor's loopback."""

import contextlib
import socket
import threading


def _spawn(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _copy(source, sink, flowing):
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            flowing.wait()
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def _serve(outer, host, port, flowing):
    with outer, host.socket() as inner, contextlib.suppress(OSError):
        inner.connect(("127.0.0.1", port))
        _spawn(_copy, inner, outer, flowing)
        _copy(outer, inner, flowing)


def relay(address, host, port):
    """Returns an event. Nothing passes while that is clear."""
    listener = socket.create_server(address)
    flowing = threading.Event()
    flowing.set()

    def accept():
        while True:
            _spawn(_serve, listener.accept()[0], host, port, flowing)

    _spawn(accept)
    return flowing
