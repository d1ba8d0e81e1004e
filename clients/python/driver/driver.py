"""Calls the installed library for the shared cases. clients/driver_test.go describes the commands.

Its argument is "blocking", "asyncio", "uvloop" or "gevent".
"""

import _thread
import asyncio
import concurrent.futures
import importlib
import inspect
import itertools
import os
import re
import signal
import socket
import sys
import time
import warnings
from collections.abc import Callable, Coroutine
from datetime import UTC, datetime, timedelta
from functools import partial
from types import FrameType
from typing import Any

from velocity_client import AsyncClient, Client, Empty, Feature, MistakeError, Ok, Reply, Stale, Unavailable, Window

Arguments = dict[str, str]

true_time_ns = time.time_ns


def parse(command: str) -> tuple[str, Arguments]:
    verb, *words = command.split(" ")
    texts = (re.sub(r"\\u(\w{4})", lambda escape: chr(int(escape[1], 16)), word) for word in words)
    return verb, dict(text.split("=", 1) for text in texts)


def options_of(verb: str, args: Arguments) -> dict[str, Any]:
    fields: dict[str, str | int | bool] = {}
    for key, text in args.items():
        kind, _, name = key.partition(".")
        if name:
            fields[name] = int(text) if kind == "int" else text == "true" if kind == "bool" else text
    options: dict[str, Any] = {"fields": fields}
    if "features" in args:
        options["features"] = args["features"].split(",")
    if "window" in args:
        end = timedelta(seconds=int(args["to"])) if "to" in args else None
        options["windows"] = {"w": Window(args["window"], datetime.fromtimestamp(int(args["from"]) / 1000, UTC), end)}
    if "timeout" in args:
        options["timeout"] = int(args["timeout"]) / 1000
    if args.get("time"):
        options["time"] = datetime.fromtimestamp(int(args["time"]) / 1000, UTC)
    if verb == "record":
        options.update(id=args["id"], type=args.get("type", "auth"), strict="strict" in args)
    return options


def show_feature(feature: Feature) -> str:
    match feature:
        case Ok(value):
            return f"ok:{value}"
        case Empty():
            return "empty"
        case Stale(value, age_ms, reason):
            return f"stale:{'empty' if value is None else value}:{age_ms}:{reason}"
        case Unavailable(reason):
            return f"unavailable:{reason}"


def show(reply: Reply, names: list[str]) -> str:
    start = reply.windows["w"].start if reply.windows else None
    words = [
        f"window={show_feature(reply.window('w'))} from={round(start.timestamp() * 1000) if start else 'none'}",
        f"outcome={reply.outcome or 'none'} sends={reply.sends} duplicate={str(reply.duplicate).lower()}",
        f"time={round(reply.time.timestamp() * 1000) if reply.time else 'none'}",
        f"warnings={','.join(warning.field for warning in reply.warnings)}",
        "since=" + ",".join(f"{name}:{round(start.timestamp() * 1000)}" for name, start in reply.since.items()),
    ]
    if isinstance(first := reply.feature(names[0]), Unavailable):
        words.append(f"age={first.age_ms}")
    return " ".join(words + [f"{name}={show_feature(reply.feature(name))}" for name in names])


def took(started: float) -> str:
    return f"micros={round((time.monotonic() - started) * 1e6)}"


async def result_of(call: Any) -> Any:
    return await call if inspect.isawaitable(call) else call


class System:
    """Stands in for the resolver, and for the limit of threads."""

    def __init__(self) -> None:
        self.hosts: dict[str, str] = {}
        self.silent_lookups = 0
        self.allows_threads = True
        self.true_lookup, self.true_start = socket.getaddrinfo, _thread.start_new_thread
        vars(socket)["getaddrinfo"], vars(_thread)["start_new_thread"] = self.look_up, self.start_thread

    def look_up(self, host: str, *others: Any, **options: Any) -> list[Any]:
        records = self.hosts.get(host, host)
        if records == "silent":
            self.silent_lookups += 1
            time.sleep(3600)
        return [info for record in records.split(",") for info in self.true_lookup(record, *others, **options)]

    def start_thread(self, *arguments: Any) -> int:
        if not self.allows_threads:
            raise RuntimeError("can't start new thread")
        return self.true_start(*arguments)


class Driver:
    def __init__(self, form: str) -> None:
        self.read_line: Callable[[], str] = sys.stdin.readline
        self.loop: asyncio.AbstractEventLoop | None = None
        if form == "gevent":
            # It patches after the library was imported, as gunicorn does with --preload.
            with warnings.catch_warnings(action="ignore"):
                importlib.import_module("gevent.monkey").patch_all()
            self.read_line = partial(importlib.import_module("gevent").get_hub().threadpool.apply, sys.stdin.readline)
        elif form != "blocking":
            self.loop = importlib.import_module(form).new_event_loop()
            self.read_line = lambda: self.finish(asyncio.to_thread(sys.stdin.readline))
        self.system = System()
        self.client: Any = None
        self.bare_socket: socket.socket | None = None

    def finish(self, work: Coroutine[Any, Any, Any]) -> Any:
        """Runs a coroutine. A blocking form's never waits, so it needs no loop."""
        if self.loop:
            return self.loop.run_until_complete(work)
        assert not asyncio._get_running_loop(), "the program finds itself inside the library's loop"
        try:
            work.send(None)
        except StopIteration as stop:
            return stop.value

    async def new_client(self, args: Arguments) -> Any:
        connect = AsyncClient.connect if self.loop else Client.connect
        return await result_of(
            connect(args["to"].split(","), timeout=30, ca_file=args.get("ca"), token=args.get("token"))
        )

    async def connect(self, args: Arguments) -> str:
        if self.client:
            self.client.close()
        try:
            self.client = await self.new_client(args)
        except ConnectionError:
            return "connected=false"
        except ValueError:
            return "connected=misuse"
        return "connected=true"

    def read(self, client: Any, timeout: float) -> Any:
        return self.finish(result_of(client.counts({"card": "any"}, timeout=timeout)))

    def fork(self) -> str:
        verdict, report = os.pipe()
        if (child := os.fork()) == 0:
            try:
                if not isinstance(self.loop, asyncio.BaseEventLoop | None):  # no child may run its parent's uvloop
                    self.loop = asyncio.new_event_loop()
                try:
                    self.read(self.client, 1)
                    os.write(report, b"answered")
                except RuntimeError as error:
                    os.write(report, b"raised" if "fork" in str(error) else b"failed")
                self.client.close()
                # It goes on with what it has inherited, and so would read any reply that it still can.
                self.finish(asyncio.sleep(60)) if self.loop else time.sleep(60)
            finally:
                os._exit(0)
        os.close(report)
        said = os.read(verdict, 100).decode()
        replies = [self.read(self.client, 30) for _ in range(20)]
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
        return f"child={said} answered={sum(reply.sends == 1 and reply.as_of is not None for reply in replies)}"

    def interrupt(self, args: Arguments) -> str:
        line = 0
        while self.closes_at(line, self.finish(self.new_client(args))):
            line += 1
        return f"lines={line}"

    def closes_at(self, line: int, client: Any) -> bool:
        """Makes a call, and reports whether it got as far as a line, counting all that it runs in the library."""
        lines = itertools.count()

        def trace(frame: FrameType, event: str, _: object) -> Any:
            if event == "line" and next(lines) == line:
                client.close()
            return trace if "velocity_client" in frame.f_code.co_filename else None

        started = time.monotonic()
        sys.settrace(trace)
        try:
            self.read(client, 60)
        except RuntimeError as error:
            assert "closed" in str(error)
        sys.settrace(None)
        assert time.monotonic() < started + 59, "the call has waited for its deadline"
        client.close()
        return next(lines) > line

    def bare(self, args: Arguments) -> str:
        self.bare_socket = self.bare_socket or socket.create_connection(("127.0.0.1", int(args["port"])))
        started = time.monotonic()
        self.bare_socket.sendall(args["request"].encode())
        self.bare_socket.recv(1 << 16)
        return took(started)

    async def call(self, verb: str, args: Arguments) -> str:
        method = partial(getattr(self.client, verb), **options_of(verb, args))
        started = time.monotonic()
        try:
            reply = await result_of(method())
        except MistakeError as mistake:
            return f"mistake={mistake.code}:{mistake.field or ''}"
        return f"{took(started)} {show(reply, args['show'].split(','))}"

    async def obey(self, command: str) -> str:
        verb, args = parse(command)
        match verb:
            case "connect":
                return await self.connect(args)
            case "clock":
                time.time_ns = lambda: true_time_ns() + int(args["ahead"]) * 1_000_000
                return ""
            case "name":
                self.system.hosts[args["host"]] = args["records"]
                return ""
            case "lookups":
                return f"silent={self.system.silent_lookups}"
            case "threads":
                self.system.allows_threads = args["allowed"] == "true"
                return ""
            case "bare":
                return self.bare(args)
            case _:
                return await self.call(verb, args)

    async def gather(self, commands: list[str]) -> list[str]:
        return await asyncio.gather(*map(self.obey, commands))

    def obey_together(self, commands: list[str]) -> Any:
        verb, args = parse(commands[0])
        if verb in ("fork", "interrupt"):  # these run the loop themselves
            return [self.fork() if verb == "fork" else self.interrupt(args)]
        if len(commands) == 1:
            return [self.finish(self.obey(commands[0]))]
        if self.loop:
            return self.finish(self.gather(commands))
        with concurrent.futures.ThreadPoolExecutor(len(commands)) as threads:
            return list(threads.map(lambda command: self.finish(self.obey(command)), commands))

    def run(self) -> None:
        while line := self.read_line():
            print("\t".join(self.obey_together(line.rstrip("\n").split("\t"))), flush=True)
        if self.client:
            self.client.close()
        if self.loop:
            self.finish(asyncio.sleep(0.01))


Driver(sys.argv[1]).run()
