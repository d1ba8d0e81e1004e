/** Requests and replies as JSON. */

import type { Response } from "./http.js";
import { MistakeError, Reply, type Feature, type FieldWarning, type Outcome } from "./reply.js";

/** A number must be a safe integer. Give a larger one as a bigint or a string. */
export type Fields = Readonly<Record<string, string | bigint | number | boolean | null | undefined>>;

/** Asks for a feature over part of its declared window. Each end is a time, or a duration before the reply, such as "168h". */
export interface Window {
  feature: string;
  from: Date | string;
  to?: Date | string | undefined;
}

export interface Query {
  fields: Fields;
  /** The only features wanted. By default, all that apply. */
  features?: readonly string[];
  /** By names of your own. */
  windows?: Readonly<Record<string, Window>> | undefined;
}

export interface Event extends Query {
  id: string;
  type: string;
  /** Without it the event is stamped now. A revision must have its event's time, or it is a MistakeError. */
  time?: Date | undefined;
  strict?: boolean;
}

/** The part of a request that is the same in every send. */
export interface Request {
  /** Lacks only the number of timeout_ms. */
  target: string;
  body: string;
  /** By performance.now(), when any stamp was taken. */
  made: number;
  /** An event's. A read has none. */
  time?: Date;
  /** The time is from this machine's clock. */
  stamped?: boolean;
}

export type Answer = Reply | MistakeError;

/** The reasons that come of a fault, which another address may not have. */
export const FAULTS = ["timeout", "no_majority", "catching_up", "disk", "clock_skew", "unauthenticated", "standby", "overloaded"];

const MAX_BODY = 64 << 10;
/** In bytes. */
const MAX_VALUE = 1024;
const TOO_LONG = "?".repeat(MAX_VALUE + 1);

export function encodeEvent(event: Event): Request {
  const made = performance.now();
  const time = event.time ?? new Date(Date.now());
  const stamped = time !== event.time;
  // Unlike JSON.stringify, toISOString throws for an invalid date.
  const head = { id: event.id, type: event.type, [stamped ? "stamp" : "time"]: time.toISOString() };
  const target = event.strict ? "/v1/events?strict=true&timeout_ms=" : "/v1/events?timeout_ms=";
  return { target, body: encode(head, event), made, time, stamped };
}

export function encodeRead(query: Query): Request {
  return { target: "/v1/counts?timeout_ms=", made: performance.now(), body: encode({}, query) };
}

function encode(head: object, query: Query): string {
  const fields = Object.fromEntries(Object.entries(query.fields).map(([name, value]) => [name, fieldValue(name, value)]));
  const chosen = Object.entries(query.windows ?? {}).map(([name, w]) => [name, { ...w, from: bound(w.from), to: w.to && bound(w.to) }] as const);
  const message = { ...head, fields, features: query.features, windows: query.windows && Object.fromEntries(chosen) };
  let body = JSON.stringify(message);
  if (Buffer.byteLength(body) > MAX_BODY) {
    spoilLongest(fields, Buffer.byteLength(body) - MAX_BODY);
    body = JSON.stringify(message);
  }
  if (Buffer.byteLength(body) > MAX_BODY) {
    throw new MistakeError("too_large", undefined, "the body is over 64 KiB");
  }
  return body;
}

/** Makes room in a body by turning values into short bad ones, so that the event still counts by the rest. */
function spoilLongest(values: Record<string, unknown>, excess: number): void {
  const sized = Object.entries(values).map(([name, value]) => ({
    name,
    isBad: Number(value === TOO_LONG),
    size: Buffer.byteLength(JSON.stringify(value ?? null)),
  }));
  for (const { name, size } of sized.sort((a, b) => b.isBad - a.isBad || b.size - a.size)) {
    if (excess > 0) {
      values[name] = [];
      excess -= size - "[]".length;
    }
  }
}

/** Throws for an invalid date, which would otherwise pass for no end. */
function bound(end: Date | string): string {
  return typeof end === "string" ? end : end.toISOString();
}

function fieldValue(name: string, value: Fields[string]): unknown {
  if (typeof value === "string" || typeof value === "bigint") {
    // A huge value would fail the whole event. One that is just too long spoils only its field.
    const text = value.toString();
    return text.length <= MAX_VALUE && Buffer.byteLength(text) <= MAX_VALUE ? text : TOO_LONG;
  }
  if (value === undefined || value === null || typeof value === "boolean" || Number.isSafeInteger(value)) {
    return value;
  }
  throw new TypeError(`field "${name}" must be a string, a bigint, a safe integer, a boolean or null`);
}

/** Stands in for a reply that didn't come. */
export function failure(request: Request, reason: string, outcome: Outcome = "refused"): Reply {
  return new Reply(request.time ? outcome : undefined, reason);
}

interface ErrorMessage {
  error: { code: string; field?: string; message: string };
}

interface ReplyMessage {
  outcome?: Outcome;
  duplicate?: boolean;
  time?: string;
  as_of: string;
  features: Record<string, FeatureMessage>;
  windows?: Record<string, FeatureMessage & { from?: string; to?: string }>;
  warnings?: FieldWarning[];
}

interface FeatureMessage {
  status: string;
  value: string | null;
  age_ms?: number;
  reason: string;
  since?: string;
}

// JSON.parse would round values past 2^53, so they get quotes first. No string can match, since its quotes are escaped.
const VALUE = /"value":\s*(-?\d+)/g;

/** Reads a response. One that isn't Velocity's, such as a balancer's page, leaves the outcome unknown. */
export function decode(request: Request, response: Response): Answer {
  try {
    const message = JSON.parse(response.body.replace(VALUE, '"value":"$1"')) as ErrorMessage | ReplyMessage;
    return "error" in message ? decodeError(request, response, message) : decodeReply(request, message);
  } catch {
    return failure(request, "unreachable", "unknown");
  }
}

function decodeError(request: Request, { status, mayBeRepeated }: Response, { error }: ErrorMessage): Answer {
  const outcome = mayBeRepeated ? "unknown" : "refused";
  if (status === 401) {
    return failure(request, "unauthenticated", outcome);
  }
  if (status >= 400 && status < 500 && typeof error.code === "string") {
    return new MistakeError(error.code, error.field, error.message);
  }
  if (status === 503 && (error.code === "overloaded" || error.code === "unavailable")) {
    return failure(request, "busy", outcome);
  }
  throw new SyntaxError("not one of Velocity's errors");
}

function decodeReply(request: Request, message: ReplyMessage): Reply {
  const { outcome, warnings = [] } = message;
  const asOf = new Date(message.as_of);
  if (Number.isNaN(asOf.getTime()) || (request.time && !outcome)) {
    throw new SyntaxError("not one of Velocity's replies");
  }
  const reply = new Reply(outcome, "absent");
  for (const [name, feature] of Object.entries(message.features)) {
    reply.features.set(name, decodeFeature(feature));
    if (feature.since) {
      reply.since.set(name, new Date(feature.since));
    }
  }
  for (const [name, window] of Object.entries(message.windows ?? {})) {
    const [from, to] = [window.from, window.to].map((end) => (end ? new Date(end) : undefined));
    reply.windows.set(name, { value: decodeFeature(window), from, to });
  }
  // A node that is cut off may not know every feature.
  const values = [...reply.features.values(), ...[...reply.windows.values()].map((window) => window.value)];
  const failed = outcome ? outcome !== "stored" : reasonsOf(values).some((reason) => FAULTS.includes(reason));
  if (failed || warnings.some((warning) => warning.field === "features")) {
    reply.missingReason = "unconfirmed";
  }
  reply.warnings = warnings;
  reply.asOf = asOf;
  reply.time = message.time ? request.time : undefined;
  reply.duplicate = message.duplicate ?? false;
  return reply;
}

export function reasonsOf(features: Iterable<Feature>): string[] {
  return [...features].filter((feature) => "reason" in feature).map((feature) => feature.reason);
}

function decodeFeature({ status, value, age_ms: ageMs = 0, reason }: FeatureMessage): Feature {
  switch (status) {
    case "ok":
      return value === null ? { status: "empty" } : { status, value: BigInt(value) };
    case "stale":
      return { status, staleValue: value === null ? null : BigInt(value), ageMs, reason };
    default:
      return { status: "unavailable", reason, ageMs };
  }
}
