"""A Kafka cluster whose first broker can lose its controller and keep serving its last metadata."""

import contextlib
import re
import socket
import socketserver
import struct
import threading

from fault_proxies import read_kafka_frame, serve_in_background
from kafka_cluster import KafkaCluster
from server_process import LOOPBACK_HOST, find_free_port


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


class ClientFilteringProxy(socketserver.ThreadingTCPServer):
    """Forwards a Kafka port. While it blocks, it closes the connections whose client id matches `client_pattern`."""

    allow_reuse_address = True
    request_queue_size = 128

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self):
            frame = read_kafka_frame(self.rfile)
            client_id = frame[14 : 14 + struct.unpack_from(">h", frame, 12)[0]].decode()
            if re.fullmatch(self.server.client_pattern, client_id):
                self.server.matching_connections.append(self.connection)
                if self.server.is_blocking:
                    return
            with socket.create_connection((LOOPBACK_HOST, self.server.target_port)) as target:
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=(target, self.connection), daemon=True).start()
                while True:
                    target.sendall(frame)
                    frame = read_kafka_frame(self.rfile)

    def __init__(self, port, target_port, client_pattern):
        super().__init__((LOOPBACK_HOST, port), self.Handler)
        self.target_port, self.client_pattern = target_port, client_pattern
        self.is_blocking = False
        self.matching_connections = []

    def set_blocking(self, is_blocking):
        self.is_blocking = is_blocking
        while is_blocking and self.matching_connections:
            with contextlib.suppress(OSError):
                self.matching_connections.pop().shutdown(socket.SHUT_RDWR)


class StaleBrokerCluster(KafkaCluster):
    """Three brokers. The clients of the listener PROXY lose broker 0 together with the controller; others keep it."""

    def __init__(self, directory):
        settings = {"broker.heartbeat.interval.ms": 500, "broker.session.timeout.ms": 6000}
        super().__init__(directory, broker_count=3, settings=settings | {"auto.create.topics.enable": "false"})
        port = find_free_port()
        self._settings |= {
            "controller.quorum.voters": f"{self._controller_id}@{LOOPBACK_HOST}:{port}",
            "advertised.listeners": f"CONTROLLER://{LOOPBACK_HOST}:{port}",
        }
        self._proxies = [ClientFilteringProxy(port, self._controller_port, "(raft-client-)?0")]
        self._proxies += [ClientFilteringProxy(ports["PROXY"], ports["PROXIED"], ".*") for ports in self.ports]
        self._exit_stack = contextlib.ExitStack()

    def __enter__(self):
        for proxy in self._proxies:
            self._exit_stack.enter_context(serve_in_background(proxy))
        return super().__enter__()

    def __exit__(self, *_):
        super().__exit__()
        self._exit_stack.close()

    def isolate_first_broker(self):
        for proxy in self._proxies[:2]:
            proxy.set_blocking(True)
