"""The connections to one address. All of this runs on one event loop."""

import asyncio
import math
import os
import random
import re
import ssl
import weakref
from collections import deque
from datetime import datetime
from time import monotonic

from ._connection import Attempt, Connection
from ._records import Records

_SPARE_CONNECTIONS = 2
_MAX_CONNECTIONS = 64
_FIRST_BACKOFF_SECONDS, _LAST_BACKOFF_SECONDS = 0.05, 0.5
_AVOID_SECONDS = 1.0  # after a failure, calls prefer other addresses for this long
_STALL_SECONDS = 5.0  # a connection is closed once it is this far overdue
_NEXT_RECORD_SECONDS = 1.0  # a record has this long to accept, if another is left to try
_NEXT_DIAL_SECONDS = 1.0  # a dial that has taken this long holds up no other
_SWEEP_SECONDS = 0.5


class Endpoint:
    """Keeps spare connections open, so that no call has to wait for a handshake, and hands attempts to them.

    It dials for all waiting attempts at once, but makes one dial at a time while the address is failing or stalled.
    If a dial fails it tries the host's next record, and after the last it backs off.
    It leaves it to the server to close idle connections, since the next burst may need them.
    """

    def __init__(self, address: str, tls: ssl.SSLContext | None, token: str | None) -> None:
        parts = re.fullmatch(r"(?:\[([\w:.]+)\]|([\w.-]+)):(\d{1,5})", address, re.ASCII)
        if not parts or int(parts[3]) > 65535:
            raise ValueError(f"the address {address!r} isn't HOST:PORT")
        self.address = address
        self.host, self.port = parts[1] or parts[2], int(parts[3])
        self.records = Records(self.host)
        self.tls = tls
        self.headers = f"Host: {address}\r\n" + (f"Authorization: Bearer {token}\r\n" if token else "")
        self._loop = asyncio.get_running_loop()
        self._dials: dict[Connection, float] = {}  # with when each began
        self._awaited: set[Connection] = set()  # the dials that are still expected to succeed
        self._dials_work = False
        self._judged_at = -math.inf  # when a dial's end last showed whether they do
        self._answered_at = -math.inf
        self._open: set[Connection] = set()
        self._idle: list[Connection] = []
        self._waiting: deque[Attempt] = deque()
        self._failed_dials = 0  # in this round of the records
        self._backoff = _FIRST_BACKOFF_SECONDS
        self._resting = False  # no spare connection is opened until the backoff has passed
        self._down_reason: str | None = None  # nor is any other, while this is set
        self._draining = False  # the server ends each connection with its first reply
        self._avoid_until = -math.inf
        self._dispatching = False
        self._closed = False
        # Gives the server's clock once it has answered, or else why it hasn't.
        self.first_contact: asyncio.Future[datetime | str] = self._loop.create_future()
        _all.add(self)

    def start(self) -> None:
        self._sweep()

    def rank(self) -> tuple[bool, bool, bool]:
        """Is least for the address that is likeliest to answer well."""
        now = monotonic()
        troubled = self._draining or now < self._avoid_until or any(each.is_late(now) for each in self._open)
        return not (self._open or self._draining), troubled, not self._idle

    def avoid(self) -> None:
        self._avoid_until = monotonic() + _AVOID_SECONDS

    def submit(self, attempt: Attempt) -> None:
        self._waiting.append(attempt)
        self._dispatch()

    def close(self) -> None:
        self._closed = True
        for connection in self._connections():
            connection.close("the client is closed")

    def disown(self) -> None:
        """Is close for a forked child."""
        self._closed = True
        for connection in self._connections():
            connection.disown()
        self._open.clear()

    def note_connected(self, connection: Connection) -> None:
        while self._draining and self._waiting:  # a greeting would use the connection up
            if connection.take(self._waiting.popleft()):
                if connection in self._dials:
                    self._open.add(connection)
                    self._note_good_dial(connection)
                    self._dispatch()
                return
        connection.greet()

    def note_greeted(self, connection: Connection, as_of: datetime, is_last: bool) -> None:
        self._note_good_dial(connection)
        if is_last:
            self._draining = True
            self.records.note_failure(connection.record)
            self._rest()
        if not self.first_contact.done():
            self.first_contact.set_result(as_of)

    def note_idle(self, connection: Connection) -> None:
        if connection not in self._open:
            self._open.add(connection)
            self._backoff = _FIRST_BACKOFF_SECONDS
        self._draining, self._answered_at = False, monotonic()
        self._idle.append(connection)
        self._dispatch()

    def note_closed(self, connection: Connection, cause: str, reason: str) -> None:
        if connection in self._dials:
            self._note_failed_dial(connection, cause, reason)
        self._open.discard(connection)
        if connection in self._idle:
            self._idle.remove(connection)
            self._rest()  # a full server may have needed its place
        self._dispatch()

    def _note_good_dial(self, connection: Connection) -> None:
        del self._dials[connection]
        self._awaited.discard(connection)
        self._dials_work, self._judged_at, self._failed_dials = True, monotonic(), 0

    def _note_failed_dial(self, connection: Connection, cause: str, reason: str) -> None:
        self.records.note_failure(connection.record)
        self._awaited.discard(connection)
        if self._dials.pop(connection) < self._judged_at:
            return  # dials that overlap count once
        self._dials_work, self._judged_at = False, monotonic()
        self._awaited.clear()
        if self._has_another_record() and not self._closed:
            self._failed_dials += 1
            return
        self._failed_dials, self._draining, self._down_reason = 0, False, reason
        self._rest()
        if not self.first_contact.done():
            self.first_contact.set_result(f"{self.address}: {cause}")

    def _has_another_record(self) -> bool:
        return self._failed_dials + 1 < len(self.records)

    def _rest(self) -> None:
        if not self._resting and not self._closed:
            self._resting = True
            self._loop.call_later(self._backoff * random.uniform(0.5, 1), self._wake)
            self._backoff = min(2 * self._backoff, _LAST_BACKOFF_SECONDS)

    def _wake(self) -> None:
        self._resting, self._down_reason = False, None
        self._dispatch()

    def _connections(self) -> list[Connection]:
        return [*self._open, *self._dials]

    def _dispatch(self) -> None:
        """Sends or fails the waiting attempts that it can, and opens the connections that are lacking."""
        if self._dispatching:
            return  # an attempt has just failed, and the loop below goes on
        self._dispatching = True
        may_dial = not self._closed and not self._down_reason
        while self._waiting:
            if self._waiting[0].call.over:
                self._waiting.popleft()
            elif self._idle and not self._closed:
                connection = self._idle.pop()
                if not connection.take(self._waiting.popleft()):
                    self._idle.append(connection)
            elif not may_dial and not self._open:
                self._waiting.popleft().fail(self._down_reason or "unreachable")
            else:
                break
        self._dispatching = False
        if may_dial:
            self._dial()

    def _dial(self) -> None:
        lacking = len(self._waiting) + (0 if self._resting else _SPARE_CONNECTIONS) - len(self._idle)
        room = _MAX_CONNECTIONS - len(self._open) - len(self._dials)
        if room > 0 and lacking > len(self._awaited) and (not self._dials_work or self._is_stalled()):
            lacking = 1
        for _ in range(min(lacking - len(self._awaited), room)):
            connection = Connection(self)
            self._dials[connection] = monotonic()
            self._awaited.add(connection)

    def _is_stalled(self) -> bool:
        """Reports that a reply has become late since the last one came."""
        now = monotonic()
        return any(each.is_late(now) and not each.is_late(self._answered_at) for each in self._open)

    def _sweep(self) -> None:
        """Closes the connections that have stalled, and stops waiting for slow dials."""
        if self._closed:
            return
        self._loop.call_later(_SWEEP_SECONDS, self._sweep)
        now = monotonic()
        for connection in self._connections():
            is_hurried = connection.is_connecting and self._has_another_record()
            if now > connection.due + (_NEXT_RECORD_SECONDS if is_hurried else _STALL_SECONDS):
                connection.close("the server doesn't answer")
        for connection, began in self._dials.items():
            if connection in self._awaited and now > began + _NEXT_DIAL_SECONDS:
                self._awaited.remove(connection)
                self.records.note_failure(connection.record)
                self._dials_work &= began < self._judged_at
        self._dispatch()


_all: weakref.WeakSet[Endpoint] = weakref.WeakSet()


def _disown_all() -> None:
    for endpoint in list(_all):
        endpoint.disown()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_disown_all)
