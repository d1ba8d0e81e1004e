"""The little of HTTP/1.1 that Velocity needs. http.client costs more than the cluster does, and has no deadline."""

import re
from dataclasses import dataclass

_MAX_HEAD = 16 << 10
_STATUS = re.compile(rb"http/1\.1 ([2-5]\d\d) ")
_LENGTH = re.compile(rb"\r\ncontent-length: *(\d{1,7})\r\n")


@dataclass(slots=True)
class Response:
    status: int
    body: bytes
    is_last: bool  # on its connection
    may_be_repeated: bool  # a balancer may have sent the request to another node first


def format_request(target: str, headers: str, body: bytes) -> bytes:
    return f"POST {target} HTTP/1.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode() + body


def parse_response(received: bytes) -> Response | None:
    """Returns None until all has come. Raises ValueError for anything but one response of a stated length."""
    head_size = received.find(b"\r\n\r\n") + 4
    if head_size < 4:
        if len(received) > _MAX_HEAD:
            raise ValueError("the response's head is too long")
        return None
    head = received[:head_size].lower()
    status, length = _STATUS.match(head), _LENGTH.search(head)
    if not status or not length or b"\r\ntransfer-encoding:" in head:
        raise ValueError("the response isn't HTTP/1.1 with a Content-Length")
    lacking = head_size + int(length[1]) - len(received)
    if lacking < 0:
        raise ValueError("the response is longer than it says")
    if lacking:
        return None
    is_last, may_be_repeated = b"\r\nconnection: close\r\n" in head, b"\r\nmay-be-repeated:" in head
    return Response(int(status[1]), received[head_size:], is_last, may_be_repeated)
