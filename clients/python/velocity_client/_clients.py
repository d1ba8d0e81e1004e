"""The asyncio client, and the blocking one that runs it on a thread."""

import asyncio
import os
import re
import ssl
import threading
from collections.abc import Sequence
from datetime import datetime
from queue import SimpleQueue
from typing import Self

from ._call import Call, Ration, check_timeout
from ._endpoint import Endpoint
from ._messages import Fields, Request, Windows, encode_event, encode_read
from ._reply import MistakeError, Reply

_File = str | os.PathLike[str]


class AsyncClient:
    """A client for the tasks of one event loop. Its methods are those of Client."""

    def __init__(self, endpoints: Sequence[Endpoint], timeout: float) -> None:
        """Use `connect`."""
        self._endpoints = endpoints
        self._timeout = timeout
        self._ration = Ration()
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
            client.close()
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
        for endpoint in self._endpoints:
            endpoint.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def _make_contact(self) -> None:
        for endpoint in self._endpoints:
            endpoint.dispatch()
        causes = []
        for contact in asyncio.as_completed([endpoint.first_contact for endpoint in self._endpoints]):
            cause = await contact
            if cause is None:
                return
            causes.append(cause)
        raise ConnectionError("no address answers: " + "; ".join(causes))

    async def _call(self, request: Request, timeout: float | None) -> Reply:
        if self._closed:
            raise RuntimeError("the client is closed")
        future: asyncio.Future[Reply | MistakeError] = asyncio.get_running_loop().create_future()
        timeout = self._timeout if timeout is None else timeout
        self._start(Call(request, timeout, lambda result: None if future.cancelled() else future.set_result(result)))
        return _unwrap(await future)

    def _start(self, call: Call) -> None:
        call.start(self._endpoints, self._ration)


class Client:
    """A blocking client, which all the threads of a process may share. Connect after any fork."""

    def __init__(self, inner: AsyncClient, thread: "_LoopThread") -> None:
        """Use `connect`."""
        self._inner = inner
        self._thread = thread
        self._process = os.getpid()
        self._lock = threading.Lock()  # no call may be handed to a loop that has been told to stop
        self._closed = False

    @classmethod
    def connect(
        cls, addresses: Sequence[str], *, timeout: float, ca_file: _File | None = None, token: str | None = None
    ) -> Self:
        """Returns once one address has answered, and raises ConnectionError if none does.

        The addresses are HOST:PORT of proxies or nodes, best first. The timeout is each call's, in seconds.
        With `ca_file`, connections use TLS and trust only that authority.
        """
        thread = _LoopThread()
        connecting = AsyncClient.connect(addresses, timeout=timeout, ca_file=ca_file, token=token)
        try:
            return cls(asyncio.run_coroutine_threadsafe(connecting, thread.loop).result(), thread)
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
        """Ends the connections. Calls in flight return at once, flagged."""
        with self._lock:
            if not self._closed and os.getpid() == self._process:
                self._closed = True
                self._thread.loop.call_soon_threadsafe(self._inner.close)
                self._thread.stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _call(self, request: Request, timeout: float | None) -> Reply:
        if os.getpid() != self._process:
            raise RuntimeError("the client was connected before a fork; connect in each process")
        results: SimpleQueue[Reply | MistakeError] = SimpleQueue()
        call = Call(request, self._inner._timeout if timeout is None else timeout, results.put)
        with self._lock:
            if self._closed:
                raise RuntimeError("the client is closed")
            self._thread.loop.call_soon_threadsafe(self._inner._start, call)
        return _unwrap(results.get())


class _LoopThread:
    """An event loop on a thread of its own."""

    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self._stopping = asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="velocity-client", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self.loop.call_soon_threadsafe(self._stopping.set)
        self._thread.join()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._stopping.wait())


def _unwrap(result: Reply | MistakeError) -> Reply:
    if isinstance(result, MistakeError):
        raise result
    return result
