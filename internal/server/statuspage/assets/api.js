// The node's replies, and the token that asking for them may take.

/**
 * @typedef {object} Overview
 * @property {string} cluster
 * @property {string} served_by
 * @property {number} time_ms
 * @property {number} every_ms
 * @property {?number} events_per_second
 * @property {?number} p50_ms
 * @property {?number} p99_ms
 * @property {number} stream_lag_ms
 * @property {NodeRow[]} nodes
 * @property {Shard[]} shards
 * @property {ShardState} control
 * @property {{keys: BusyKey[]}} top
 * @property {string[][]} keys
 */

/**
 * @typedef {object} NodeRow
 * @property {string} name
 * @property {string} addr
 * @property {string} [zone]
 * @property {string} [version]
 * @property {string} [leaving]
 * @property {boolean} up
 * @property {boolean} ready
 * @property {boolean} behind
 * @property {string} [error]
 * @property {string} [disk_error]
 * @property {number} replicas
 * @property {number} serving
 * @property {?number} calls_per_second
 * @property {?number} p99_ms
 * @property {number} stream_lag_ms
 * @property {number} memory_bytes
 * @property {number} disk_bytes
 */

/** @typedef {"ok" | "degraded" | "unavailable"} ShardState */
/** @typedef {{state: ShardState, seats: string[], serving: number, leader: string}} Shard */
/** @typedef {{by: string[], key: string[], per_second: number, ids: string[]}} BusyKey */
/** @typedef {{status: "ok" | "stale" | "unavailable", value?: number | bigint | null, reason?: string}} Count */
/** @typedef {{features: Record<string, Count>, warnings?: {message: string}[]}} Counts */

/** @typedef {{key: string[], value: number | bigint, buckets?: {start_ms: number, value: number | bigint}[]}} HighKey */

/**
 * @typedef {object} Highest
 * @property {string} feature
 * @property {string[]} by
 * @property {number} as_of_ms
 * @property {number} window_start_ms
 * @property {number} bucket_ms
 * @property {HighKey[]} keys
 * @property {boolean} more
 * @property {Count["status"]} status
 * @property {string} [reason]
 * @property {number} left_out
 * @property {{shard: number, error: string}[]} missing_shards
 */

const tokenKey = "velocity-token";
const patienceMillis = 5000;
const searchPatienceMillis = 300_000;

/** The node wants a token, or a different one. */
export class Unauthenticated extends Error {}

/** The token's role doesn't allow the call. */
export class Forbidden extends Error {}

export class Removed extends Error {}

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

/** @returns {Promise<Overview>} */
export const fetchOverview = () => call("status/overview", {});

/**
 * @param {Record<string, string>} fields
 * @returns {Promise<Counts>}
 */
export const fetchCounts = (fields) => call("v1/counts", { method: "POST", body: JSON.stringify({ fields }) });

/** @returns {Promise<{features: {name: string}[]}>} */
export const fetchFeatures = () => call("v1/features", {});

/**
 * @param {Record<string, string>} query
 * @returns {Promise<Highest>}
 */
export const fetchHighest = (query) => call(`v1/admin/top?${new URLSearchParams(query)}`, {}, searchPatienceMillis);

/**
 * @param {string} path
 * @param {RequestInit} request
 */
async function call(path, request, patience = patienceMillis) {
  /** @type {HeadersInit} */
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` } : {};
  const response = await fetch(path, { ...request, headers, signal: AbortSignal.timeout(patience) });
  const body = JSON.parse(await response.text(), keepAllDigits);
  if (response.status === 410) throw new Removed(body.error.message);
  if (response.status === 403) throw new Forbidden(body.error.message);
  if (!response.ok) {
    throw response.status === 401 ? new Unauthenticated(body.error.message) : new Error(body.error.message);
  }
  return body;
}

/**
 * A sum has 64 bits, and a JavaScript number only 53.
 * @param {string} key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function keepAllDigits(key, value, context) {
  return key === "value" && typeof value === "number" && context?.source ? BigInt(context.source) : value;
}
