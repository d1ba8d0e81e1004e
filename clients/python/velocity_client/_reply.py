"""What a call returns."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal

Outcome = Literal["stored", "unknown", "refused"]


@dataclass(slots=True)
class Ok:
    """An exact value. No other kind of feature has a `value`."""

    value: int


@dataclass(slots=True)
class Empty:
    """An exact answer without a number: the window of a max, an average or the like has no event."""


@dataclass(slots=True)
class Stale:
    """A value that may lack the events of the last `age_ms`. It is None in place of Empty."""

    stale_value: int | None
    age_ms: int
    reason: str


@dataclass(slots=True)
class Unavailable:
    """There is no value. `age_ms` is how long that has been so, as far as is known."""

    reason: str
    age_ms: int = field(default=0, compare=False)


Feature = Ok | Empty | Stale | Unavailable


@dataclass(slots=True)
class FieldWarning:
    """Something about a field that didn't fail the call, such as a bad value."""

    field: str
    message: str


@dataclass(slots=True)
class WindowValue:
    """A chosen window's value, and its ends as they were rounded."""

    value: Feature
    start: datetime | None
    end: datetime | None


@dataclass(slots=True, kw_only=True)
class Reply:
    """The reply to an event or a read."""

    outcome: Outcome | None
    """None for a read."""
    features: Mapping[str, Feature]
    missing_reason: str
    """Why `features` lacks any other name: "absent" if it doesn't apply, or else what went wrong."""
    missing_age_ms: int = 0
    """For how long this client's calls have gone wrong like that."""
    windows: Mapping[str, WindowValue] = field(default_factory=dict)
    since: Mapping[str, datetime] = field(default_factory=dict)
    """For each lifetime feature that has a value, the time from which it has every event."""
    warnings: Sequence[FieldWarning] = ()
    as_of: datetime | None = None
    """None if the cluster didn't answer."""
    time: datetime | None = None
    """The time to give a retry or a revision. If it is None, retry without one."""
    duplicate: bool = False
    """The cluster had the id before this call. It is False after two sends, since each may have met the other."""
    sends: int = 0
    """How often the request was sent: 0, 1 or 2."""

    def feature(self, name: str) -> Feature:
        """Returns a feature, which is Unavailable if the reply lacks it."""
        return self.features.get(name) or self._missing()

    def window(self, name: str) -> Feature:
        """Returns the value of a chosen window, which is Unavailable if the reply lacks it."""
        return self.windows[name].value if name in self.windows else self._missing()

    def _missing(self) -> Unavailable:
        return Unavailable(self.missing_reason, self.missing_age_ms)


class MistakeError(Exception):
    """A mistake in a request, which stored nothing. Sending it again won't help."""

    def __init__(self, code: str, field: str | None, message: str) -> None:
        super().__init__(message)
        self.code = code
        self.field = field
