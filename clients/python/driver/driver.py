"""Calls the installed library for the shared cases. clients/driver_test.go describes the commands.

Its argument is "blocking" or "asyncio".
"""

import asyncio
import re
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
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
    return " ".join(words + [f"{name}={show_feature(reply.feature(name))}" for name in names])


def took(started: float) -> str:
    return f"micros={round((time.monotonic() - started) * 1e6)}"


class Driver:
    def __init__(self, blocking: bool) -> None:
        self.blocking = blocking
        self.client: Client | AsyncClient | None = None
        self.bare_socket: socket.socket | None = None

    async def connect(self, args: Arguments) -> str:
        if self.client:
            self.client.close()
        addresses = args["to"].split(",")
        options: dict[str, Any] = {"timeout": 30, "ca_file": args.get("ca"), "token": args.get("token")}
        try:
            if self.blocking:
                self.client = Client.connect(addresses, **options)
            else:
                self.client = await AsyncClient.connect(addresses, **options)
        except ConnectionError:
            return "connected=false"
        except ValueError:
            return "connected=misuse"
        return "connected=true"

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
            reply = method() if self.blocking else await method()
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
            case "bare":
                return self.bare(args)
            case _:
                return await self.call(verb, args)

    async def obey_together(self, commands: list[str]) -> list[str]:
        if not self.blocking or len(commands) == 1:
            return await asyncio.gather(*map(self.obey, commands))
        with ThreadPoolExecutor(len(commands)) as threads:
            return list(threads.map(lambda command: asyncio.run(self.obey(command)), commands))

    async def run(self) -> None:
        while line := await asyncio.to_thread(sys.stdin.readline):
            print("\t".join(await self.obey_together(line.rstrip("\n").split("\t"))), flush=True)
        if self.client:
            self.client.close()


asyncio.run(Driver(blocking=sys.argv[1] == "blocking").run())
