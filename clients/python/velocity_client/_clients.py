"""The asyncio client, and the blocking one that runs it on a thread."""

import asyncio
import contextlib
import os
import re
import ssl
import threading
import time as clock
from collections.abc import Callable, Sequence
from datetime import datetime
from functools import partial
from typing import Self

from ._call import Call, check_timeout
from ._endpoint import Endpoint
from ._loop import LoopThread
from ._messages import Fields, Request, Windows, encode_event, encode_read
from ._reply import MistakeError, Reply
from ._state import State, clocks_agree

_File = str | os.PathLike[str]

_TIMER_SECONDS = 0.001  # an event loop rounds its waits up to this


class AsyncClient:
    """A client for the tasks of one event loop. Its methods are those of Client."""

    def __init__(self, endpoints: Sequence[Endpoint], timeout: float) -> None:
        """Use `connect`."""
        self._endpoints = endpoints
        self._timeout = timeout
        self._state = State()
        self._loop = asyncio.get_running_loop()
        self._process = os.getpid()
        self._closed = False

    @classmethod
    async def connect(
        cls, addresses: Sequence[str], *, timeout: float, ca_file: _File | None = None, token: str | None = None
    ) -> Self:
        if not addresses or isinstance(addresses, str):
            raise ValueError("addresses must be a list of one or more HOST:PORT")
        if token is not None and not (ca_file and re.fullmatch(r"\s*[!-~]+\s*", token)):
            raise ValueError("a token needs ca_file, and must be the text of a .token file")
        tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        endpoints = [Endpoint(address, tls, token and token.strip()) for address in addresses]
        client = cls(endpoints, check_timeout(timeout))
        try:
            await client._make_contact()
        except BaseException:
            client._close_endpoints()
            raise
        return client

    async def record(
        self,
        id: str,
        type: str,
        fields: Fields,
        *,
        time: datetime | None = None,
        features: Sequence[str] = (),
        windows: Windows = None,
        strict: bool = False,
        timeout: float | None = None,
    ) -> Reply:
        return await self._call(encode_event(id, type, fields, time, features, windows, strict), timeout)

    async def counts(
        self, fields: Fields, *, features: Sequence[str] = (), windows: Windows = None, timeout: float | None = None
    ) -> Reply:
        return await self._call(encode_read(fields, features, windows), timeout)

    def close(self) -> None:
        self._closed = True
        if os.getpid() == self._process:
            # A signal handler may have interrupted the loop anywhere.
            with contextlib.suppress(RuntimeError):  # the loop may have been closed
                self._loop.call_soon_threadsafe(self._close_endpoints)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def _close_endpoints(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close()

    async def _make_contact(self) -> None:
        asked = clock.time_ns() / 1e9
        for endpoint in self._endpoints:
            endpoint.start()
        causes = []
        for contact in asyncio.as_completed([endpoint.first_contact for endpoint in self._endpoints]):
            if isinstance(answer := await contact, str):
                causes.append(answer)
                continue
            now = clock.time_ns() / 1e9
            self._state.trust.offset = now - clock.monotonic() if clocks_agree(answer, asked, now) else None
            return
        raise ConnectionError("no address answers: " + "; ".join(causes))

    async def _call(self, request: Request, timeout: float | None) -> Reply:
        done: asyncio.Future[None] = self._loop.create_future()

        def wake() -> None:
            if not done.done():
                done.set_result(None)

        def expire() -> None:
            """Is called early, since timers may be late. While a reply can come, it polls until the deadline."""
            if not call.over and call.awaits_reply() and clock.monotonic() < call.deadline:
                self._loop.call_soon(expire)
            else:
                wake()

        call = self._new_call(request, timeout, wake)
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("the client was connected in another event loop; connect in each loop")
        call.start(self._endpoints)
        left = call.deadline - clock.monotonic()
        timer = self._loop.call_later(max(left - _TIMER_SECONDS, left / 2), expire)
        try:
            await done
        finally:
            call.over = True
            timer.cancel()
        return _unwrap(call.take_result())

    def _new_call(self, request: Request, timeout: float | None, done: Callable[[], object]) -> Call:
        if os.getpid() != self._process:
            raise RuntimeError("the client was connected before a fork; connect in each process")
        if self._closed:
            raise RuntimeError("the client is closed")
        return Call(request, self._timeout if timeout is None else timeout, self._state, done)


class Client:
    """A blocking client, which all the threads of a process may share. Connect after any fork."""

    def __init__(self, inner: AsyncClient, thread: LoopThread) -> None:
        """Use `connect`."""
        self._inner = inner
        self._thread = thread
        self._new_lock = threading.Lock  # of the thread's own kind, even if gevent patches it later

    @classmethod
    def connect(
        cls, addresses: Sequence[str], *, timeout: float, ca_file: _File | None = None, token: str | None = None
    ) -> Self:
        """Returns once one address has answered, and raises ConnectionError if none does.

        The addresses are HOST:PORT of proxies or nodes, best first. The timeout is each call's, in seconds.
        With `ca_file`, connections use TLS and trust only that authority.
        """
        thread = LoopThread()
        connect = partial(AsyncClient.connect, addresses, timeout=timeout, ca_file=ca_file, token=token)
        try:
            return cls(thread.run(connect), thread)
        except BaseException:
            thread.stop()
            raise

    def record(
        self,
        id: str,
        type: str,
        fields: Fields,
        *,
        time: datetime | None = None,
        features: Sequence[str] = (),
        windows: Windows = None,
        strict: bool = False,
        timeout: float | None = None,
    ) -> Reply:
        """Records an event, and returns the features that apply to it, or only those named.

        An event without a time is stamped now. A revision must have its event's time, or it is a MistakeError.
        A timeout or a fault raises nothing: check the reply's outcome, and the kind of each feature.
        """
        return self._call(encode_event(id, type, fields, time, features, windows, strict), timeout)

    def counts(
        self, fields: Fields, *, features: Sequence[str] = (), windows: Windows = None, timeout: float | None = None
    ) -> Reply:
        """Reads features without recording anything."""
        return self._call(encode_read(fields, features, windows), timeout)

    def close(self) -> None:
        """Ends the connections. Calls in flight return at once, flagged. A signal handler may call it."""
        if os.getpid() == self._inner._process:
            self._inner.close()
            self._thread.stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _call(self, request: Request, timeout: float | None) -> Reply:
        done = self._new_lock()
        done.acquire()
        call = self._inner._new_call(request, timeout, done.release)
        try:
            self._thread.call_soon(call.start, self._inner._endpoints)
            if not self._inner._closed:  # or the loop may have stopped just before
                done.acquire(timeout=max(call.deadline - clock.monotonic(), 0))
        finally:
            call.over = True
        return _unwrap(call.take_result())


def _unwrap(result: Reply | MistakeError) -> Reply:
    if isinstance(result, MistakeError):
        raise result
    return result
