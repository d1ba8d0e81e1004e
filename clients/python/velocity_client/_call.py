"""One call: where it is sent, when it is sent again, and what its answers come to."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import replace
from time import monotonic

from ._connection import Attempt
from ._endpoint import Endpoint
from ._messages import FAULTS, Request, reasons_of
from ._reply import Empty, MistakeError, Ok, Reply
from ._state import State, clocks_agree, withholds_time

_PROMPT_SECONDS = 0.25  # what a server allows a stamp for its way


class Call:
    """Goes to the best address, and to another if that fails or has used half of the time.

    It runs on the endpoints' event loop. Its caller waits for `done` until the deadline, and then takes the result.
    """

    def __init__(self, request: Request, timeout: float, state: State, done: Callable[[], object]) -> None:
        self.request = request
        self.deadline = request.made + check_timeout(timeout)
        self.over = False  # nothing more may be sent
        self._hedge_after = timeout / 2
        self._state = state
        self._done = done
        self._attempts: list[Attempt] = []

    def start(self, endpoints: Sequence[Endpoint]) -> None:
        self._untried = list(endpoints)
        self._may_repeat = len(endpoints) == 1
        self._state.ration.earn()
        delay = self.request.made + self._hedge_after - monotonic()
        self._hedge = asyncio.get_running_loop().call_later(delay, self._try_next)
        self._try_next()

    def take_result(self) -> Reply | MistakeError:
        """Ends the call. Any thread may do so: an attempt that isn't marked as sent below never will be sent."""
        self.over = True
        request, state = self.request, self._state
        results = [(attempt.sent, attempt.answer) for attempt in tuple(self._attempts)]
        answers = [answer or request.failure("timeout", "unknown" if sent else "refused") for sent, answer in results]
        replies = [answer for answer in answers if isinstance(answer, Reply)]
        outcomes = {reply.outcome for reply in replies}
        for answer in answers:
            # A mistake says that nothing was stored, which must hold of the other send too.
            if isinstance(answer, MistakeError) and outcomes <= {"refused", None}:
                return answer
        best = replace(max(replies, key=_merit) if len(replies) > 1 else (replies or [request.failure("timeout")])[0])
        best.sends = sum(sent for sent, _ in results)
        best.missing_age_ms = state.outage.note(request, best)
        if request.time:
            best.outcome = "stored" if "stored" in outcomes else "refused" if outcomes <= {"refused"} else "unknown"
            is_sure = not request.stamped or best.outcome == "stored"
            is_sure = is_sure or (state.trust.vouches_for(request) and not any(map(withholds_time, replies)))
            best.time = request.time if is_sure else None
            best.duplicate = best.duplicate and best.sends == 1
        return best

    def awaits_reply(self) -> bool:
        return any(attempt.sent and not attempt.answer for attempt in self._attempts)

    def on_answer(self, attempt: Attempt, answer: Reply | MistakeError) -> None:
        if self.request.stamped and isinstance(answer, Reply):
            answer = self.request.failure("timeout") if _came_too_late(attempt, answer) else answer
            self._state.trust.note(self.request, answer)
        attempt.answer = answer
        if self.over:
            return
        if isinstance(answer, MistakeError):
            self._untried.clear()
            if not (self.request.time and self.awaits_reply()):
                self._end()
        elif "overloaded" in (reasons := reasons_of(answer.features.values())):  # a second send would add to it
            attempt.endpoint.avoid()
            self._untried.clear()
        elif answer.missing_reason != "absent" or reasons & FAULTS:
            attempt.endpoint.avoid()
            if self._may_repeat and attempt.sent and answer.missing_reason == "unreachable":
                self._untried.append(attempt.endpoint)  # it may only have closed an idle connection
            self._try_next()
        else:
            self._end()
        if all(other.answer for other in self._attempts):
            self._end()

    def _try_next(self) -> None:
        sends = sum(attempt.sent or not attempt.answer for attempt in self._attempts)
        now = monotonic()
        if self.over or not self._untried or now >= self.deadline or sends > 1:
            return
        if sends == 1 and not self._state.ration.spend():
            return
        endpoint = min(self._untried, key=Endpoint.rank)
        self._untried.remove(endpoint)
        attempt = Attempt(self, endpoint, now + self._hedge_after)
        self._attempts.append(attempt)
        endpoint.submit(attempt)

    def _end(self) -> None:
        if not self.over:
            self.over = True
            self._hedge.cancel()
            self._done()


def check_timeout(timeout: float) -> float:
    if not 0 < timeout <= 60:
        raise ValueError("the timeout is in seconds, and must be above 0 and at most 60")
    return timeout


def _came_too_late(attempt: Attempt, reply: Reply) -> bool:
    """Reports that a server has refused a stamp for its slow way, and not for a wrong clock."""
    if reply.outcome != "refused" or reply.time or not reply.as_of:
        return False
    now, offset = monotonic(), attempt.call.request.clock_offset()
    return now - attempt.sent_at > _PROMPT_SECONDS and clocks_agree(reply.as_of, attempt.sent_at + offset, now + offset)


def _merit(reply: Reply) -> tuple[int, bool, bool, bool]:
    exact = sum(isinstance(feature, (Ok, Empty)) for feature in reply.features.values())
    return exact, reply.outcome == "stored", reply.as_of is not None, reply.missing_reason != "unreachable"
