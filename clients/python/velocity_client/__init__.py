"""A client of Velocity for scorers. A call returns by its deadline, with whatever isn't ready flagged."""

from ._clients import AsyncClient, Client
from ._messages import Window
from ._reply import Empty, Feature, FieldWarning, MistakeError, Ok, Outcome, Reply, Stale, Unavailable, WindowValue

__all__ = [
    "AsyncClient",
    "Client",
    "Empty",
    "Feature",
    "FieldWarning",
    "MistakeError",
    "Ok",
    "Outcome",
    "Reply",
    "Stale",
    "Unavailable",
    "Window",
    "WindowValue",
]
