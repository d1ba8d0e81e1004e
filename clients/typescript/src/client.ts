import { readFile } from "node:fs/promises";
import { createSecureContext } from "node:tls";
import { Call } from "./call.js";
import { Endpoint } from "./endpoint.js";
import { encodeEvent, encodeRead, type Event, type Query, type Request } from "./messages.js";
import { MistakeError, type Reply } from "./reply.js";
import { clocksAgree, State } from "./state.js";

export interface ClientOptions {
  /** HOST:PORT of proxies or nodes, best first. */
  addresses: readonly string[];
  /** Each call's. */
  timeoutMs: number;
  /** With it, connections use TLS and trust only this authority. */
  caFile?: string | undefined;
  token?: string | undefined;
}

export interface CallOptions {
  /** In place of the client's. */
  timeoutMs?: number | undefined;
}

/** One client serves a whole process, and keeps it running until it is closed. */
export class Client {
  private readonly state = new State();
  private closed = false;

  private constructor(
    private readonly endpoints: readonly Endpoint[],
    private readonly timeoutMs: number,
  ) {}

  /** Resolves once one address has answered, and rejects if none does. */
  static async connect({ addresses, timeoutMs, caFile, token }: ClientOptions): Promise<Client> {
    if (addresses.length === 0) {
      throw new TypeError("addresses must be a list of one or more HOST:PORT");
    }
    if (token !== undefined && !(caFile && /^\s*[!-~]+\s*$/.test(token))) {
      throw new TypeError("a token needs caFile, and must be the text of a .token file");
    }
    const secureContext = caFile ? createSecureContext({ ca: await readFile(caFile) }) : undefined;
    const endpoints = addresses.map((address) => new Endpoint(address, secureContext, token?.trim()));
    const client = new Client(endpoints, checkTimeout(timeoutMs));
    try {
      const asked = Date.now();
      const asOf = await Promise.any(endpoints.map((endpoint) => endpoint.start()));
      client.state.trust.offset = clocksAgree(asOf, asked, Date.now()) ? Date.now() - performance.now() : undefined;
    } catch (error) {
      client.close();
      const causes = (error as AggregateError).errors.map((cause: Error) => cause.message);
      throw new Error(`no address answers: ${causes.join("; ")}`);
    }
    return client;
  }

  /**
   * Records an event, and returns the features that apply to it. It rejects with a MistakeError for a bad request.
   * A timeout or a fault doesn't reject: check the reply's outcome, and the status of each feature.
   */
  async record(event: Event, options?: CallOptions): Promise<Reply> {
    return this.call(encodeEvent(event), options);
  }

  /** Reads features without recording anything. */
  async counts(query: Query, options?: CallOptions): Promise<Reply> {
    return this.call(encodeRead(query), options);
  }

  /** Ends the connections. Calls in flight return at once, flagged. */
  close(): void {
    this.closed = true;
    for (const endpoint of this.endpoints) {
      endpoint.close();
    }
  }

  private call(request: Request, options: CallOptions | undefined): Promise<Reply> {
    if (this.closed) {
      throw new Error("the client is closed");
    }
    const timeoutMs = checkTimeout(options?.timeoutMs ?? this.timeoutMs);
    return new Promise((resolve, reject) => {
      new Call(request, timeoutMs, this.endpoints, this.state, (answer) =>
        answer instanceof MistakeError ? reject(answer) : resolve(answer),
      ).start();
    });
  }
}

function checkTimeout(timeoutMs: number): number {
  if (!(timeoutMs > 0 && timeoutMs <= 60_000)) {
    throw new RangeError("timeoutMs must be above 0 and at most 60000");
  }
  return timeoutMs;
}
