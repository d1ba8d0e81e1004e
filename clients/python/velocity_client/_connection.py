"""One connection, which carries one request at a time."""

import asyncio
import math
import os
import socket
from dataclasses import dataclass
from time import monotonic
from typing import TYPE_CHECKING, cast

from ._http import Response, format_request, parse_response
from ._messages import Request, decode, encode_read
from ._reply import MistakeError, Reply

if TYPE_CHECKING:
    from ._call import Call
    from ._endpoint import Endpoint

# An empty read shows that the server is well, and takes the token.
_GREETING = encode_read({}, (), None)


@dataclass(slots=True, eq=False)
class Attempt:
    """A call's try at one address. Its times are monotonic."""

    call: "Call"
    endpoint: "Endpoint"
    late_at: float
    sent: bool = False
    sent_at: float = math.inf
    answer: Reply | MistakeError | None = None

    def fail(self, reason: str) -> None:
        self.call.on_answer(self, self.call.request.failure(reason, "unknown" if self.sent else "refused"))


class Connection(asyncio.BufferedProtocol):
    """Outlives a call's deadline and reads the late reply, since new handshakes would add to an overload."""

    def __init__(self, endpoint: "Endpoint") -> None:
        self.record: str | None = None  # the IP address, once it is chosen
        self.is_connecting = False  # it waits for that address to accept
        self.due = monotonic()  # infinite while idle
        self._endpoint = endpoint
        self._socket: socket.socket | None = None
        self._transport: asyncio.Transport | None = None
        self._buffer = memoryview(bytearray(16 << 10))  # a plain Protocol allocates 256 KiB for each read
        self._received = b""
        self._attempt: Attempt | None = None
        self._is_greeting = False
        self._closed = False
        self._dialing = asyncio.get_running_loop().create_task(self._dial())

    def is_late(self, now: float) -> bool:
        return self._attempt is not None and self._attempt.late_at < now

    def take(self, attempt: Attempt) -> bool:
        """Sends an attempt, unless its call is over."""
        # The caller's thread sets `over` and then reads `sent`. So in this order one of us sees the other's mark.
        attempt.sent = True
        if attempt.call.over:
            attempt.sent = False
            return False
        self._attempt, attempt.sent_at = attempt, monotonic()
        self._send(attempt.call.request, attempt.call.deadline)
        return True

    def greet(self) -> None:
        self._is_greeting = True
        self._send(_GREETING, monotonic() + 1)

    def close(self, cause: str, reason: str = "unreachable") -> None:
        """Ends the connection. The cause is for people, and the reason for replies."""
        if self._closed:
            return
        self._closed = True
        self._dialing.cancel()
        if self._transport:
            self._transport.abort()
        self._endpoint.note_closed(self, cause, reason)
        if self._attempt:
            self._attempt.fail(reason)

    def disown(self) -> None:
        """Leaves the socket to the parent of a forked process, where closing it would unhook it from both loops."""
        self._closed = True
        if self._socket and self._socket.fileno() >= 0:
            with socket.socket() as stand_in:
                os.dup2(stand_in.fileno(), self._socket.fileno(), inheritable=False)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if not self._closed:
            self._endpoint.note_connected(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc or "the server closed the connection"))

    def eof_received(self) -> None:
        self.connection_lost(None)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._received += self._buffer[:nbytes]
        try:
            response = parse_response(self._received)
        except ValueError as error:
            self.close(str(error))
            return
        if response and not self._closed:
            self._received, self.due = b"", math.inf
            if self._is_greeting:
                self._read_greeting(response)
            elif attempt := self._attempt:
                self._attempt = None
                self._finish(response)
                attempt.call.on_answer(attempt, decode(attempt.call.request, response))
            else:
                self.close("the server spoke out of turn")

    async def _dial(self) -> None:
        try:
            self.record = await self._endpoint.records.pick()
            await self._open(await self._connect(self.record))
        except Exception as error:
            if not self._dialing.get_loop().is_closed():  # or this is the garbage collector
                self.close(str(error) or repr(error))

    async def _connect(self, record: str) -> socket.socket:
        family = socket.AF_INET6 if ":" in record else socket.AF_INET
        self._socket = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
        self._socket.setblocking(False)
        self.is_connecting, self.due = True, monotonic()
        try:
            await asyncio.get_running_loop().sock_connect(self._socket, (record, self._endpoint.port))
        except BaseException:
            self._socket.close()
            raise
        self.is_connecting = False
        return self._socket

    async def _open(self, connected: socket.socket) -> None:
        tls, loop = self._endpoint.tls, asyncio.get_running_loop()
        name = self._endpoint.host if tls else None
        try:
            await loop.create_connection(lambda: self, sock=connected, ssl=tls, server_hostname=name)
        except BaseException:
            if not isinstance(loop, asyncio.BaseEventLoop):
                connected.detach()  # uvloop closes the descriptor itself, and a second close could hit another file
            raise

    def _send(self, request: Request, deadline: float) -> None:
        assert self._transport
        now, headers = monotonic(), self._endpoint.headers
        self.due = deadline
        if request.stamped:
            headers += f"Stamp-Age-Ms: {int((now - request.made) * 1000)}\r\n"
        timeout_ms = max(round((deadline - now) * 1000), 1)
        try:
            self._transport.write(format_request(f"{request.target}{timeout_ms}", headers, request.body))
        except RuntimeError as error:  # uvloop's way to say that the connection is closing
            self.close(str(error))

    def _read_greeting(self, response: Response) -> None:
        self._is_greeting = False
        answer = decode(_GREETING, response)
        if isinstance(answer, MistakeError):
            self.close(str(answer))
        elif answer.as_of is None:
            self.close(f"status {response.status}, {answer.missing_reason}", answer.missing_reason)
        else:
            self._endpoint.note_greeted(self, answer.as_of, response.is_last)
            self._finish(response)

    def _finish(self, response: Response) -> None:
        if response.is_last:
            self.close("the server asked for a new connection")
        else:
            self._endpoint.note_idle(self)
