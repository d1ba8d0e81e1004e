"""One connection, which carries one request at a time."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from time import monotonic
from typing import TYPE_CHECKING, cast

from ._http import Response, format_request, parse_response
from ._messages import Request, decode, encode_read
from ._reply import MistakeError, Reply

if TYPE_CHECKING:
    from ._endpoint import Endpoint

_STALL_SECONDS = 5.0  # a connection is closed once it is this far overdue
_CLOCK_TOLERANCE_SECONDS = 1.0

# An empty read checks the token, and its as_of gives the server's clock.
_GREETING = encode_read({}, (), None)


@dataclass(slots=True, eq=False)
class Attempt:
    """A call's try at one address. Its times are monotonic."""

    endpoint: "Endpoint"
    request: Request
    started: float  # when the call began, and so when any stamp was taken
    late_at: float
    deadline: float
    on_answer: Callable[["Attempt", Reply | MistakeError], None]
    sent: bool = False
    withdrawn: bool = False


class Connection(asyncio.BufferedProtocol):
    """Outlives a call's deadline and reads the late reply, since new handshakes would add to an overload."""

    def __init__(self, endpoint: "Endpoint") -> None:
        self._endpoint = endpoint
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._buffer = memoryview(bytearray(16 << 10))  # a plain Protocol allocates 256 KiB for each read
        self._received = b""
        self._attempt: Attempt | None = None
        self._is_greeting = False
        self._greeted_at = -math.inf
        self._clock_offset = 0.0  # the server's clock less our monotonic one
        self._due = monotonic()  # infinite while idle
        self._closed = False
        self._dialing = self._loop.create_task(self._dial())
        self._watchdog = self._loop.call_later(1, self._check_for_stall)

    def is_late(self, now: float) -> bool:
        return self._attempt is not None and self._attempt.late_at < now

    def take(self, attempt: Attempt) -> None:
        """Sends an attempt, unless a fresh reading of the server's clock contradicts its stamp."""
        self._attempt = attempt
        if attempt.withdrawn:
            self._finish(None)
        elif self._accepts_time(attempt):
            attempt.sent = True
            self._send(attempt.request, attempt.deadline)
        elif self._greeted_at < attempt.started:
            self._greet()
        else:
            self._finish(attempt.request.failure("clock_skew"))

    def close(self, cause: str, reason: str = "unreachable") -> None:
        """Ends the connection. The cause is for people, and the reason for replies."""
        if self._closed:
            return
        self._closed = True
        self._dialing.cancel()
        self._watchdog.cancel()
        if self._transport:
            self._transport.abort()
        self._endpoint.note_closed(self, cause, reason)
        if attempt := self._attempt:
            attempt.on_answer(attempt, attempt.request.failure(reason, "unknown" if attempt.sent else "refused"))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._greet()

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
            self._received = b""
            if self._is_greeting:
                self._read_greeting(response)
            elif self._attempt:
                self._finish(decode(self._attempt.request, response.status, response.body), response.is_last)
            else:
                self.close("the server spoke out of turn")

    async def _dial(self) -> None:
        endpoint = self._endpoint
        try:
            await self._loop.create_connection(lambda: self, endpoint.host, endpoint.port, ssl=endpoint.tls)
        except (OSError, UnicodeError) as error:
            self.close(str(error))

    def _check_for_stall(self) -> None:
        self._watchdog = self._loop.call_later(1, self._check_for_stall)
        if monotonic() > self._due + _STALL_SECONDS:
            self.close("the server doesn't answer")

    def _accepts_time(self, attempt: Attempt) -> bool:
        stamp = attempt.request.time if attempt.request.stamped else None
        return not stamp or abs(stamp.timestamp() - attempt.started - self._clock_offset) <= _CLOCK_TOLERANCE_SECONDS

    def _send(self, request: Request, deadline: float) -> None:
        assert self._transport
        self._due = deadline
        timeout_ms = max(round((deadline - monotonic()) * 1000), 1)
        self._transport.write(format_request(f"{request.target}{timeout_ms}", self._endpoint.headers, request.body))

    def _greet(self) -> None:
        self._is_greeting = True
        self._send(_GREETING, monotonic() + 1)

    def _read_greeting(self, response: Response) -> None:
        self._is_greeting = False
        answer = decode(_GREETING, response.status, response.body)
        if isinstance(answer, MistakeError):
            self.close(str(answer))
        elif answer.as_of is None:
            self.close(f"status {response.status}, {answer.missing_reason}", answer.missing_reason)
        elif response.is_last:
            self.close("the server keeps no connection open")
        else:
            self._greeted_at = monotonic()
            self._clock_offset = answer.as_of.timestamp() - self._greeted_at
            if self._attempt:
                self.take(self._attempt)
            else:
                self._finish(None)

    def _finish(self, answer: Reply | MistakeError | None, is_last: bool = False) -> None:
        attempt, self._attempt = self._attempt, None
        self._due = math.inf
        if is_last:
            self.close("the server asked for a new connection")
        else:
            self._endpoint.note_idle(self)
        if attempt and answer:
            attempt.on_answer(attempt, answer)
