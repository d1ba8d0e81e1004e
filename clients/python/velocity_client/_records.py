"""The IP addresses of a host."""

import _thread
import asyncio
import contextlib
import ipaddress
import math
import socket
from time import monotonic

_LOOKUP_SECONDS = 0.25  # a dial waits this long for new records, if it has old ones


class Records:
    """Makes one look-up at a time, since none can be cancelled, and keeps the last records while look-ups fail."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._loop = asyncio.get_running_loop()
        self._start_thread = _thread.start_new_thread  # of the loop's own kind, even if gevent patches it later
        self._failed_at: dict[str, float] = {}  # has every record, in the resolver's order
        self._lookup: asyncio.Future[Exception | None] | None = None
        self._asked_at = -math.inf
        with contextlib.suppress(ValueError):
            ipaddress.ip_address(host)
            self._failed_at[host] = -math.inf

    def __len__(self) -> int:
        return len(self._failed_at)

    async def pick(self) -> str:
        """Returns the first record that has never failed, or else the one that failed longest ago."""
        if self._host not in self._failed_at:
            if not self._lookup or self._lookup.done():
                self._start_lookup()
            assert self._lookup
            patience = max(self._asked_at + _LOOKUP_SECONDS - monotonic(), 0) if self._failed_at else None
            await asyncio.wait([self._lookup], timeout=patience)
            if not self._failed_at:
                raise self._lookup.result() or OSError("the name has no address")
        return min(self._failed_at, key=self._failed_at.__getitem__)

    def note_failure(self, record: str | None) -> None:
        if record in self._failed_at:
            self._failed_at[record] = monotonic()

    def _start_lookup(self) -> None:
        # The loop's own look-ups would queue behind the program's work, and behind those of other names.
        self._lookup, self._asked_at = self._loop.create_future(), monotonic()
        try:
            self._start_thread(self._look_up, ())
        except RuntimeError as error:  # the process is at its limit of threads
            self._note_lookup([], error)

    def _look_up(self) -> None:
        found, failure = [], None
        try:
            found = [str(info[4][0]) for info in socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)]
        except Exception as error:
            failure = error
        with contextlib.suppress(RuntimeError):  # the loop may have been closed
            self._loop.call_soon_threadsafe(self._note_lookup, found, failure)

    def _note_lookup(self, found: list[str], failure: Exception | None) -> None:
        assert self._lookup
        if found:
            self._failed_at = {record: self._failed_at.get(record, -math.inf) for record in found}
        self._lookup.set_result(failure)
