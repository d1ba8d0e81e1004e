"""One call: where it is sent, when it is sent again, and what its answers come to."""

import asyncio
from collections.abc import Callable, Sequence
from time import monotonic

from ._connection import Attempt
from ._endpoint import Endpoint
from ._messages import Request
from ._reply import Empty, MistakeError, Ok, Reply, Stale, Unavailable

# The flags that another address may not have. "overloaded" isn't one: a second send would only add to the load.
_LOCAL_REASONS = frozenset(
    ("timeout", "no_majority", "catching_up", "disk", "clock_skew", "unauthenticated", "standby")
)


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


class Call:
    """Goes to the best address, and to another if that fails or has used half of the time."""

    def __init__(self, request: Request, timeout: float, done: Callable[[Reply | MistakeError], object]) -> None:
        self._request = request
        self._started = monotonic()
        self._timeout = check_timeout(timeout)
        self._done = done
        self._pending: list[Attempt] = []
        self._answered: list[tuple[Attempt, Reply]] = []

    def start(self, endpoints: Sequence[Endpoint], ration: Ration) -> None:
        """Must run on the endpoints' event loop."""
        self._untried = list(endpoints)
        self._may_repeat = len(endpoints) == 1
        self._ration = ration
        ration.earn()
        self._set_timer(self._timeout / 2, self._hedge)
        self._try_next()

    def _set_timer(self, since_start: float, action: Callable[[], None]) -> None:
        self._timer = asyncio.get_running_loop().call_later(self._started + since_start - monotonic(), action)

    def _hedge(self) -> None:
        self._set_timer(self._timeout, self._conclude)
        self._try_next()

    def _try_next(self) -> None:
        sends = len(self._pending) + sum(attempt.sent for attempt, _ in self._answered)
        now, deadline = monotonic(), self._started + self._timeout
        if not self._untried or now >= deadline or sends > 1 or (sends == 1 and not self._ration.spend()):
            return
        endpoint = min(self._untried, key=Endpoint.rank)
        self._untried.remove(endpoint)
        attempt = Attempt(endpoint, self._request, self._started, now + self._timeout / 2, deadline, self._on_answer)
        self._pending.append(attempt)
        endpoint.submit(attempt)

    def _on_answer(self, attempt: Attempt, answer: Reply | MistakeError) -> None:
        if attempt.withdrawn:
            return
        self._pending.remove(attempt)
        if isinstance(answer, MistakeError):
            self._end(answer)
            return
        self._answered.append((attempt, answer))
        reasons = _reasons(answer)
        if "overloaded" in reasons:
            attempt.endpoint.avoid()
            self._untried.clear()
        elif answer.missing_reason != "absent" or reasons & _LOCAL_REASONS:
            attempt.endpoint.avoid()
            if self._may_repeat and attempt.sent and answer.missing_reason == "unreachable":
                self._untried.append(attempt.endpoint)  # it may only have closed an idle connection
            self._try_next()
        else:
            self._conclude()
        if not self._pending:
            self._conclude()

    def _conclude(self) -> None:
        if self._timer.cancelled():
            return
        results = self._answered + [
            (attempt, self._request.failure("timeout", "unknown" if attempt.sent else "refused"))
            for attempt in self._pending
        ]
        self._end(_merge(self._request, [reply for _, reply in results], sum(attempt.sent for attempt, _ in results)))

    def _end(self, result: Reply | MistakeError) -> None:
        self._timer.cancel()
        for attempt in self._pending:
            attempt.endpoint.withdraw(attempt)
        self._done(result)


def check_timeout(timeout: float) -> float:
    if not 0 < timeout <= 60:
        raise ValueError("the timeout is in seconds, and must be above 0 and at most 60")
    return timeout


def _reasons(reply: Reply) -> set[str]:
    return {feature.reason for feature in reply.features.values() if isinstance(feature, (Stale, Unavailable))}


def _merit(reply: Reply) -> tuple[int, bool, bool, bool]:
    exact = sum(isinstance(feature, (Ok, Empty)) for feature in reply.features.values())
    return exact, reply.outcome == "stored", reply.as_of is not None, reply.missing_reason != "unreachable"


def _merge(request: Request, replies: list[Reply], sends: int) -> Reply:
    """Takes the values of the best reply, and the outcome of all together."""
    best = replies[0] if len(replies) == 1 else max(replies, key=_merit, default=request.failure("timeout"))
    best.sends = sends
    if request.time:
        outcomes = {reply.outcome for reply in replies}
        # A retry mustn't carry a stamp that no server's clock has confirmed, or that a server has withheld.
        doubted = sends == 0 or any(reply.as_of and not reply.time for reply in replies)
        best.outcome = "stored" if "stored" in outcomes else "refused" if outcomes <= {"refused"} else "unknown"
        best.time = None if request.stamped and doubted and best.outcome != "stored" else request.time
        best.duplicate = best.duplicate and sends == 1
    return best
