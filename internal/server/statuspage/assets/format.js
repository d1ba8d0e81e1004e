// Spells figures. One that wasn't measured is a dash, never a zero.

const unmeasured = "–";
const wholes = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const roughly = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const briefly = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number | bigint | null | undefined} n */
export const whole = (n) => (n == null ? unmeasured : wholes.format(n));

/** @param {number} n */
export const compact = (n) => briefly.format(n);

/** @param {?number} ms */
export function millis(ms) {
  if (ms === null) return unmeasured;
  return ms < 1000 ? `${roughly.format(ms)} ms` : `${roughly.format(ms / 1000)} s`;
}

/** @param {number} ms */
export function elapsed(ms) {
  const seconds = Math.round(ms / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
}

/**
 * Spells a time in UTC, as the commands do.
 * @param {number} ms
 */
export const moment = (ms) => `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** @param {number} n */
export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), units.length - 1);
  return `${roughly.format(n / 1024 ** power)} ${units[power]}`;
}

/** @type {(n: number, noun: string) => string} */
export const plural = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {string[]} nodes */
export const nameOrCount = (nodes) => (nodes.length === 1 ? nodes[0] : `${nodes.length} nodes`);
