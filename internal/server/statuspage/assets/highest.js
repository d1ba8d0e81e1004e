// Shows the keys with the highest values of a feature. That reads every key, so it runs only when someone asks.

import { fetchFeatures, fetchHighest, Forbidden } from "./api.js";
import { byId, cell, html, numberCell, show, svg } from "./dom.js";
import { moment, plural, whole } from "./format.js";

/** @typedef {import("./api.js").Highest} Highest */
/** @typedef {import("./api.js").HighKey} HighKey */

const keysShown = 10;
const plot = { width: 600, height: 40, leastBar: 2 };
const feature = /** @type {HTMLSelectElement} */ (byId("feature"));
const over = /** @type {HTMLInputElement} */ (byId("over"));
const button = /** @type {HTMLButtonElement} */ (byId("find"));
const featuresEveryMillis = 30_000;

let featuresDueAt = 0;

byId("highest").addEventListener("submit", async (event) => {
  event.preventDefault();
  button.disabled = true;
  showKeys(null);
  show(byId("highest-note"), ["Reading every key…"]);
  try {
    showKeys(await fetchHighest({ feature: feature.value, limit: String(keysShown), buckets: "true", ...(over.value && { over: over.value }) }));
  } catch (error) {
    const text = error instanceof Forbidden ? "This needs a token of the role admin. Open the page in a new tab to sign in with one." : /** @type {Error} */ (error).message;
    show(byId("highest-note"), [html("span", { class: "bad" }, text)]);
  }
  button.disabled = false;
});

/** Keeps the list of features up to date. */
export async function offerFeatures() {
  if (Date.now() < featuresDueAt) return;
  featuresDueAt = Date.now() + featuresEveryMillis;
  const listing = await fetchFeatures().catch(() => null);
  if (!listing) featuresDueAt = Date.now() + featuresEveryMillis / 10;
  else show(feature, listing.features.map(({ name }) => new Option(name)));
}

/** @param {?Highest} list */
function showKeys(list) {
  byId("highest-table").hidden = !list?.keys.length;
  if (!list) return;
  const span = spanOf(list);
  show(byId("highest-by"), [list.by.join(" + ")]);
  show(byId("highest-span"), [`Buckets from ${moment(span.from)} to ${moment(span.to)}`]);
  show(byId("highest-keys"), list.keys.map((key) => html("tr", {},
    html("td", { class: "texts" }, ...key.key.map((text) => html("span", {}, html("code", {}, text)))),
    numberCell(html("b", {}, whole(key.value))),
    cell(bars(key, list, span)))));
  const doubts = doubtsAbout(list);
  const found = list.keys.length > 0 ? `The highest values of ${list.feature}` : `No key was found for ${list.feature}`;
  show(byId("highest-note"), [
    `${found}, as of ${moment(list.as_of_ms)}.${list.more ? " More keys follow." : ""} `,
    ...(doubts.length > 0 ? [html("b", { class: "bad" }, `The list may be incomplete: ${doubts.join("; ")}.`)] : []),
  ]);
}

/** @param {Highest} list */
function doubtsAbout({ missing_shards: missing, status, reason, left_out: leftOut }) {
  return [
    missing.length > 0 && `${plural(missing.length, "shard")} didn't answer (${missing[0].error})`,
    status !== "ok" && `its values are ${status} (${reason})`,
    leftOut > 0 && `it leaves out ${plural(leftOut, "key")} without a value or a name`,
  ].filter(Boolean);
}

/** @typedef {{from: number, to: number}} Span */

/**
 * Returns the times that every plot covers. An event may be dated a little after the list.
 * @param {Highest} list
 * @returns {Span}
 */
function spanOf(list) {
  const ends = list.keys.map((key) => (key.buckets?.at(-1)?.start_ms ?? 0) + list.bucket_ms);
  return { from: list.window_start_ms, to: Math.max(list.as_of_ms, ...ends) };
}

/**
 * Plots a key's buckets, on a scale of its own.
 * @type {(key: HighKey, list: Highest, span: Span) => SVGElement}
 */
function bars({ buckets = [] }, list, { from, to }) {
  const values = buckets.map((b) => Number(b.value));
  const top = values.reduce((a, b) => Math.max(a, b), 0);
  const bottom = values.reduce((a, b) => Math.min(a, b), 0);
  /** @param {number} value */
  const y = (value) => ((top - value) / (top - bottom || 1)) * plot.height;
  const perMilli = plot.width / Math.max(to - from, 1);
  const width = list.bucket_ms === 0 ? plot.width : Math.max(list.bucket_ms * perMilli * 0.9, plot.leastBar);
  const canvas = svg("svg", {
    class: "buckets", role: "img", "aria-label": plural(buckets.length, "bucket"),
    viewBox: `0 0 ${plot.width} ${plot.height}`, preserveAspectRatio: "none",
  });
  canvas.append(svg("line", { x1: 0, x2: plot.width, y1: y(0), y2: y(0) }));
  buckets.forEach((bucket, i) => {
    const start = Math.max(bucket.start_ms, from);
    const height = Math.max(Math.abs(y(values[i]) - y(0)), 1);
    const bar = svg("rect", { x: Math.min((start - from) * perMilli, plot.width - width), y: values[i] < 0 ? y(0) : y(0) - height, width, height });
    bar.append(svg("title", {}, `${whole(bucket.value)} from ${moment(start)}`));
    canvas.append(bar);
  });
  return canvas;
}
