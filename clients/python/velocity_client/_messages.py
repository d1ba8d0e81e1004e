"""Requests and replies as JSON."""

import json
import time as clock
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any

from ._http import Response
from ._reply import Empty, Feature, FieldWarning, MistakeError, Ok, Outcome, Reply, Stale, Unavailable, WindowValue

Fields = Mapping[str, str | int | bool | None]

# The reasons that come of a fault, which another address may not have.
FAULTS = frozenset(
    ("timeout", "no_majority", "catching_up", "disk", "clock_skew", "unauthenticated", "standby", "overloaded")
)

_EPOCH = datetime.fromtimestamp(0, UTC)
_MILLISECOND = timedelta(milliseconds=1)
_MAX_BODY = 64 << 10
_MAX_VALUE = 1024  # bytes
_TOO_LONG = "?" * (_MAX_VALUE + 1)


@dataclass(slots=True, frozen=True)
class Window:
    """Asks for a feature over part of its declared window. Each end is a time, or whole seconds before the reply."""

    feature: str
    start: datetime | timedelta
    end: datetime | timedelta | None = None


Windows = Mapping[str, Window] | None


@dataclass(slots=True)
class Request:
    """The part of a request that is the same in every send."""

    target: str  # lacks only the number of timeout_ms
    body: bytes
    made: float  # by the monotonic clock, when any stamp was taken
    time: datetime | None = None  # of an event; a read has none
    stamped: bool = False  # the time is from this machine's clock

    def clock_offset(self) -> float:
        """Returns the wall clock less the monotonic one, as they were at the stamp."""
        assert self.time
        return self.time.timestamp() - self.made

    def failure(self, reason: str, outcome: Outcome = "refused") -> Reply:
        """Stands in for a reply that didn't come."""
        return Reply(outcome=outcome if self.time else None, features={}, missing_reason=reason)


def encode_event(
    event_id: str,
    event_type: str,
    fields: Fields,
    time: datetime | None,
    features: Sequence[str],
    windows: Windows,
    strict: bool,
) -> Request:
    stamped, made = time is None, clock.monotonic()
    millis = clock.time_ns() // 1_000_000 if time is None else (time - _EPOCH) // _MILLISECOND
    head = {"id": event_id, "type": event_type, "stamp" if stamped else "time": millis}
    body = _encode(head, fields, features, windows)
    target = "/v1/events?strict=true&timeout_ms=" if strict else "/v1/events?timeout_ms="
    return Request(target, body, made, _EPOCH + millis * _MILLISECOND, stamped)


def encode_read(fields: Fields, features: Sequence[str], windows: Windows) -> Request:
    made = clock.monotonic()
    return Request("/v1/counts?timeout_ms=", _encode({}, fields, features, windows), made)


def _encode(message: dict[str, object], fields: Fields, features: Sequence[str], windows: Windows) -> bytes:
    message["fields"] = values = {name: _field_value(name, value) for name, value in fields.items()}
    message["features"] = features
    if windows:
        message["windows"] = {
            name: {"feature": w.feature, "from": _bound(w.start), "to": _bound(w.end)} for name, w in windows.items()
        }
    body = json.dumps(message).encode()
    if len(body) > _MAX_BODY:
        _spoil_longest(values, len(body) - _MAX_BODY)
        body = json.dumps(message).encode()
    if len(body) > _MAX_BODY:
        raise MistakeError("too_large", None, "the body is over 64 KiB")
    return body


def _spoil_longest(values: dict[str, object], excess: int) -> None:
    """Makes room in a body by turning values into short bad ones, so that the event still counts by the rest."""
    sizes = {name: len(json.dumps(value)) for name, value in values.items()}
    for name in sorted(sizes, key=lambda name: (values[name] is _TOO_LONG, sizes[name]), reverse=True):
        if excess > 0:
            values[name] = []
            excess -= sizes[name] - len("[]")


def _bound(bound: datetime | timedelta | None) -> int | str | None:
    if isinstance(bound, timedelta):
        return f"{bound // timedelta(seconds=1)}s"
    return None if bound is None else (bound - _EPOCH) // _MILLISECOND


def _field_value(name: str, value: object) -> object:
    # A huge value would fail the whole event. One that is just too long spoils only its field.
    if isinstance(value, str):
        return value if len(value[: _MAX_VALUE + 1].encode(errors="replace")) <= _MAX_VALUE else _TOO_LONG
    if isinstance(value, int):
        return value if value.bit_length() <= 4 * _MAX_VALUE else _TOO_LONG
    if value is None:
        return None
    raise TypeError(f"field {name!r} must be a str, an int, a bool or None")


def decode(request: Request, response: Response) -> Reply | MistakeError:
    """Reads a response. One that isn't Velocity's, such as a balancer's page, leaves the outcome unknown."""
    try:
        message = json.loads(response.body)
        if "error" in message:
            return _decode_error(request, response, message["error"])
        return _decode_reply(request, message)
    except (ValueError, LookupError, TypeError, AttributeError):
        return request.failure("unreachable", "unknown")


def _decode_error(request: Request, response: Response, error: Any) -> Reply | MistakeError:
    code, status = error["code"], response.status
    outcome: Outcome = "unknown" if response.may_be_repeated else "refused"
    if status == 401:
        return request.failure("unauthenticated", outcome)
    if 400 <= status < 500 and isinstance(code, str):
        return MistakeError(code, error.get("field"), error["message"])
    if status == 503 and code in ("overloaded", "unavailable"):
        return request.failure("busy", outcome)
    raise ValueError("not one of Velocity's errors")


def _decode_reply(request: Request, message: Any) -> Reply:
    outcome = message["outcome"] if request.time else None
    features = {name: _decode_feature(feature) for name, feature in message["features"].items()}
    warnings = [FieldWarning(warning["field"], warning["message"]) for warning in message.get("warnings", ())]
    windows = {name: _decode_window(window) for name, window in message.get("windows", {}).items()}
    # A node that is cut off may not know every feature.
    in_doubt = outcome not in (None, "stored") or any(warning.field == "features" for warning in warnings)
    if not outcome and reasons_of([*features.values(), *(window.value for window in windows.values())]) & FAULTS:
        in_doubt = True
    return Reply(
        outcome=outcome,
        features=features,
        missing_reason="unconfirmed" if in_doubt else "absent",
        windows=windows,
        since={name: datetime.fromisoformat(f["since"]) for name, f in message["features"].items() if "since" in f},
        warnings=warnings,
        as_of=datetime.fromisoformat(message["as_of"]),
        time=request.time if "time" in message else None,
        duplicate=message.get("duplicate", False),
    )


def reasons_of(features: Iterable[Feature]) -> set[str]:
    return {feature.reason for feature in features if isinstance(feature, (Stale, Unavailable))}


def _decode_window(window: Any) -> WindowValue:
    start, end = (datetime.fromisoformat(window[key]) if key in window else None for key in ("from", "to"))
    return WindowValue(_decode_feature(window), start, end)


def _decode_feature(feature: Any) -> Feature:
    match feature["status"]:
        case "ok":
            return Empty() if feature["value"] is None else Ok(feature["value"])
        case "stale":
            return Stale(feature["value"], feature["age_ms"], feature["reason"])
        case _:
            return Unavailable(feature["reason"], feature.get("age_ms", 0))
