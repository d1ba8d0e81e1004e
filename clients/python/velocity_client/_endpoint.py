"""The connections to one address. All of this runs on one event loop."""

import asyncio
import math
import re
import ssl
from collections import deque
from time import monotonic

from ._connection import Attempt, Connection

_SPARE_CONNECTIONS = 2
_MAX_CONNECTIONS = 64
_REDIAL_SECONDS = 0.25
_AVOID_SECONDS = 1.0  # after a failure, calls prefer other addresses for this long


class Endpoint:
    """Keeps spare connections open, so that no call has to wait for a handshake, and hands attempts to them."""

    def __init__(self, address: str, tls: ssl.SSLContext | None, token: str | None) -> None:
        parts = re.fullmatch(r"(?:\[([\w:.]+)\]|([\w.-]+)):(\d{1,5})", address, re.ASCII)
        if not parts or int(parts[3]) > 65535:
            raise ValueError(f"the address {address!r} isn't HOST:PORT")
        self.address = address
        self.host, self.port = parts[1] or parts[2], int(parts[3])
        self.tls = tls
        self.headers = f"Host: {address}\r\n" + (f"Authorization: Bearer {token}\r\n" if token else "")
        self._loop = asyncio.get_running_loop()
        self._opening: set[Connection] = set()
        self._open: set[Connection] = set()
        self._idle: list[Connection] = []
        self._waiting: deque[Attempt] = deque()
        self._down_reason: str | None = None  # set from a failure to connect until the next try
        self._avoid_until = -math.inf
        self._dispatching = False
        self._closed = False
        # Gives None once the first connection is open, or else why it failed.
        self.first_contact: asyncio.Future[str | None] = self._loop.create_future()

    def rank(self) -> tuple[bool, bool, bool]:
        """Is least for the address that is likeliest to answer well."""
        now = monotonic()
        troubled = now < self._avoid_until or any(connection.is_late(now) for connection in self._open)
        return not self._open, troubled, not self._idle

    def avoid(self) -> None:
        self._avoid_until = monotonic() + _AVOID_SECONDS

    def submit(self, attempt: Attempt) -> None:
        self._waiting.append(attempt)
        self.dispatch()

    def withdraw(self, attempt: Attempt) -> None:
        """Makes sure that an attempt which hasn't been sent never is."""
        attempt.withdrawn = True
        if attempt in self._waiting:
            self._waiting.remove(attempt)

    def close(self) -> None:
        self._closed = True
        for connection in self._opening | self._open:
            connection.close("the client is closed")

    def dispatch(self) -> None:
        """Sends or fails the waiting attempts that it can, and opens the connections that are lacking."""
        if self._dispatching:
            return  # a connection has turned an attempt down, and the loop below goes on
        self._dispatching = True
        while self._waiting and self._idle and not self._closed:
            self._idle.pop().take(self._waiting.popleft())
        self._dispatching = False
        if self._closed or self._down_reason:
            while self._waiting and not self._open:
                attempt = self._waiting.popleft()
                attempt.on_answer(attempt, attempt.request.failure(self._down_reason or "unreachable"))
            return
        wanted = min(_SPARE_CONNECTIONS + len(self._waiting) - len(self._idle), _MAX_CONNECTIONS - len(self._open))
        while len(self._opening) < wanted:
            self._opening.add(Connection(self))

    def note_idle(self, connection: Connection) -> None:
        self._opening.discard(connection)
        self._open.add(connection)
        self._idle.append(connection)
        if not self.first_contact.done():
            self.first_contact.set_result(None)
        self.dispatch()

    def note_closed(self, connection: Connection, cause: str, reason: str) -> None:
        if connection in self._opening:
            if not self._down_reason:
                self._loop.call_later(_REDIAL_SECONDS, self._redial)
            self._down_reason = reason
            if not self.first_contact.done():
                self.first_contact.set_result(f"{self.address}: {cause}")
        self._opening.discard(connection)
        self._open.discard(connection)
        if connection in self._idle:
            self._idle.remove(connection)
        self.dispatch()

    def _redial(self) -> None:
        self._down_reason = None
        self.dispatch()
