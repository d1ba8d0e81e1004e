/** The little of HTTP/1.1 that Velocity needs. node:http and fetch each cost about as much as the cluster does. */

const MAX_HEAD = 16 << 10;
const STATUS = /^http\/1\.1 ([2-5]\d\d) /;
const LENGTH = /\r\ncontent-length: *(\d{1,7})\r\n/;

export interface Response {
  status: number;
  body: string;
  /** It is the last on its connection. */
  isLast: boolean;
  /** A balancer may have sent the request to another node first. */
  mayBeRepeated: boolean;
}

export function formatRequest(target: string, headers: string, body: string): string {
  return `POST ${target} HTTP/1.1\r\n${headers}Content-Length: ${Buffer.byteLength(body)}\r\n\r\n${body}`;
}

/** Returns undefined until all has come. Throws for anything but one response of a stated length. */
export function parseResponse(received: Buffer): Response | undefined {
  const headSize = received.indexOf("\r\n\r\n") + 4;
  if (headSize < 4) {
    if (received.length > MAX_HEAD) {
      throw new SyntaxError("the response's head is too long");
    }
    return undefined;
  }
  const head = received.toString("latin1", 0, headSize).toLowerCase();
  const status = STATUS.exec(head);
  const length = LENGTH.exec(head);
  if (!status || !length || head.includes("\r\ntransfer-encoding:")) {
    throw new SyntaxError("the response isn't HTTP/1.1 with a Content-Length");
  }
  const lacking = headSize + Number(length[1]) - received.length;
  if (lacking < 0) {
    throw new SyntaxError("the response is longer than it says");
  }
  if (lacking > 0) {
    return undefined;
  }
  const body = received.toString("utf8", headSize);
  const isLast = head.includes("\r\nconnection: close\r\n");
  return { status: Number(status[1]), body, isLast, mayBeRepeated: head.includes("\r\nmay-be-repeated:") };
}
