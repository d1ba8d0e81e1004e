"""What a client remembers from one call to the next."""

from datetime import datetime
from time import monotonic

from ._messages import Request
from ._reply import Reply


class Ration:
    """Allows a second send for one call in ten, and a burst of twenty."""

    _COST = 10
    _MOST = 20 * _COST

    def __init__(self) -> None:
        self._credit = self._MOST

    def earn(self) -> None:
        self._credit = min(self._credit + 1, self._MOST)

    def spend(self) -> bool:
        if self._credit < self._COST:
            return False
        self._credit -= self._COST
        return True


class ClockTrust:
    """Decides whether a stamp that wasn't stored may be handed out. A retry gives it as a time, which nobody checks."""

    _MOST_STEP_SECONDS = 0.25

    def __init__(self) -> None:
        self.offset: float | None = None  # the wall clock less the monotonic one, when a server last agreed with it

    def note(self, request: Request, reply: Reply) -> None:
        if reply.outcome == "stored":
            self.offset = request.clock_offset()
        elif withholds_time(reply):
            self.offset = None

    def vouches_for(self, request: Request) -> bool:
        offset = self.offset
        return offset is not None and abs(request.clock_offset() - offset) <= self._MOST_STEP_SECONDS


def withholds_time(reply: Reply) -> bool:
    return reply.as_of is not None and reply.time is None


def clocks_agree(as_of: datetime, asked: float, answered: float) -> bool:
    """Compares a server's clock with this machine's, which was read before and after it."""
    return asked - 1 <= as_of.timestamp() <= answered + 1


class Outage:
    """Knows for how long calls have gone without an answer."""

    def __init__(self) -> None:
        self._since: float | None = None

    def note(self, request: Request, reply: Reply) -> int:
        """Returns the age, in milliseconds, of what a call's reply lacks."""
        if reply.missing_reason == "absent":
            self._since = None
            return 0
        self._since = since = min(self._since or request.made, request.made)
        return round((monotonic() - since) * 1000)


class State:
    def __init__(self) -> None:
        self.ration = Ration()
        self.trust = ClockTrust()
        self.outage = Outage()
