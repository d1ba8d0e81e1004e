"""The event loop of a blocking client."""

import asyncio
import contextlib
import os
import select
import selectors
import threading
import types
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

_T = TypeVar("_T")


class LoopThread:
    """An event loop on a thread of its own. Under gevent or eventlet, that is a greenlet on the caller's thread.

    Only `run` takes a lock or waits, so a signal handler may call the rest.
    """

    def __init__(self) -> None:
        self._process = os.getpid()
        self._callers_thread = threading.get_native_id()
        self._loop: asyncio.AbstractEventLoop | None = None

    def run(self, first: Callable[[], Coroutine[Any, Any, _T]]) -> _T:
        """Starts the loop, and returns the result of its first task."""
        result: Future[_T] = Future()
        threading.Thread(target=self._serve, args=(first, result), name="velocity-client", daemon=True).start()
        return result.result()

    def call_soon(self, action: Callable[..., object], *arguments: object) -> None:
        if self._loop:
            with contextlib.suppress(RuntimeError):  # the loop may have stopped
                self._loop.call_soon_threadsafe(action, *arguments)

    def stop(self) -> None:
        self.call_soon(lambda: self._stopping.set())

    def _serve(self, first: Callable[[], Coroutine[Any, Any, _T]], result: Future[_T]) -> None:
        async def main() -> None:
            result.set_result(await first())
            await self._stopping.wait()

        try:
            self._stopping = asyncio.Event()
            self._loop = asyncio.SelectorEventLoop(self._new_selector())
            with asyncio.Runner(loop_factory=lambda: self._loop) as runner:  # type: ignore[arg-type, return-value]
                runner.run(main())
        except BaseException as error:
            if not result.done():
                result.set_exception(error)

    def _new_selector(self) -> selectors.BaseSelector:
        if threading.get_native_id() != self._callers_thread:
            return selectors.DefaultSelector()
        if isinstance(select.select, types.BuiltinFunctionType):
            raise RuntimeError("threads are patched to be greenlets, but select isn't: patch both, or neither")
        process = self._process

        class SharingSelector(selectors.DefaultSelector):
            """The program's own greenlets run while this waits, and mustn't find themselves inside our loop."""

            def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
                loop = asyncio.get_running_loop()
                asyncio._set_running_loop(None)
                ready = super().select(timeout)
                if os.getpid() != process:  # a greenlet outlives a fork, and would take the parent's wake-ups
                    threading.Event().wait()
                asyncio._set_running_loop(loop)
                return ready

        return SharingSelector()
