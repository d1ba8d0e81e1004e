/** The IP addresses of a host. */

import dns from "node:dns/promises";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** A dial waits this long for new records, if it has old ones. */
const LOOKUP_MS = 250;

/** Makes one look-up at a time, since none can be cancelled, and keeps the last records while look-ups fail. */
export class Records {
  /** Has every record, in the resolver's order. */
  private failedAt = new Map<string, number>();
  private lookup: { done: Promise<void>; overdue: Promise<void> } | undefined;
  private failure: unknown;

  constructor(private readonly host: string) {
    if (net.isIP(host)) {
      this.failedAt.set(host, -Infinity);
    }
  }

  get size(): number {
    return this.failedAt.size;
  }

  /** Returns the first record that has never failed, or else the one that failed longest ago. */
  async pick(): Promise<string> {
    if (!this.failedAt.has(this.host)) {
      const { done, overdue } = (this.lookup ??= {
        done: this.lookUp().finally(() => (this.lookup = undefined)),
        overdue: sleep(LOOKUP_MS, undefined, { ref: false }),
      });
      await (this.size > 0 ? Promise.race([done, overdue]) : done);
    }
    if (this.size === 0) {
      throw this.failure;
    }
    return [...this.failedAt].reduce((best, other) => (other[1] < best[1] ? other : best))[0];
  }

  noteFailure(record: string | undefined): void {
    if (record && this.failedAt.has(record)) {
      this.failedAt.set(record, performance.now());
    }
  }

  private async lookUp(): Promise<void> {
    try {
      const found = await dns.lookup(this.host, { all: true });
      this.failedAt = new Map(found.map(({ address }) => [address, this.failedAt.get(address) ?? -Infinity]));
    } catch (error) {
      this.failure = error;
    }
  }
}
