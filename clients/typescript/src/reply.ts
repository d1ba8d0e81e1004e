/** What a call returns. */

export type Outcome = "stored" | "unknown" | "refused";

/** Only an exact number is a `value`, so the compiler has a caller check `status` first. */
export type Feature =
  | { status: "ok"; value: bigint }
  /** An exact answer without a number: the window of a max, an average or the like has no event. */
  | { status: "empty" }
  /** It may lack the events of the last `ageMs`. Null stands for "empty". */
  | { status: "stale"; staleValue: bigint | null; ageMs: number; reason: string }
  /** There has been no value for `ageMs`, as far as is known. */
  | { status: "unavailable"; reason: string; ageMs: number };

/** Something about a field that didn't fail the call, such as a bad value. */
export interface FieldWarning {
  field: string;
  message: string;
}

/** A chosen window's value, and its ends as they were rounded. */
export interface WindowValue {
  value: Feature;
  from: Date | undefined;
  to: Date | undefined;
}

/** The reply to an event or a read. */
export class Reply {
  /** A read has none. */
  outcome: Outcome | undefined;
  features = new Map<string, Feature>();
  windows = new Map<string, WindowValue>();
  /** For each lifetime feature that has a value, the time from which it has every event. */
  since = new Map<string, Date>();
  /** Why `features` lacks any other name: "absent" if it doesn't apply, or else what went wrong. */
  missingReason: string;
  /** For how long this client's calls have gone wrong like that. */
  missingAgeMs = 0;
  warnings: FieldWarning[] = [];
  /** Undefined if the cluster didn't answer. */
  asOf: Date | undefined;
  /** The time to give a retry or a revision. If it is undefined, retry without one. */
  time: Date | undefined;
  /** The cluster had the id before this call. It is false after two sends, since each may have met the other. */
  duplicate = false;
  /** How often the request was sent: 0, 1 or 2. */
  sends = 0;

  constructor(outcome: Outcome | undefined, missingReason: string) {
    this.outcome = outcome;
    this.missingReason = missingReason;
  }

  /** Returns a feature, which is unavailable if the reply lacks it. */
  feature(name: string): Feature {
    return this.features.get(name) ?? this.missing();
  }

  /** Returns the value of a chosen window, which is unavailable if the reply lacks it. */
  window(name: string): Feature {
    return this.windows.get(name)?.value ?? this.missing();
  }

  /** Has JSON.stringify write maps as objects, and values as strings, which keep all 64 bits. */
  toJSON(): unknown {
    const plain = (_: string, value: unknown): unknown =>
      value instanceof Map ? Object.fromEntries(value) : typeof value === "bigint" ? value.toString() : value;
    return JSON.parse(JSON.stringify(Object.fromEntries(Object.entries(this)), plain));
  }

  private missing(): Feature {
    return { status: "unavailable", reason: this.missingReason, ageMs: this.missingAgeMs };
  }
}

/** A mistake in a request, which stored nothing. Sending it again won't help. */
export class MistakeError extends Error {
  override name = "MistakeError";

  constructor(
    readonly code: string,
    readonly field: string | undefined,
    message: string,
  ) {
    super(message);
  }
}
