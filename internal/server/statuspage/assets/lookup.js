// Reads one key's counts every second, through the same call as any other caller.

import { fetchCounts } from "./api.js";
import { badge, byId, cell, html, numberCell, show } from "./dom.js";
import { elapsed, plural, whole } from "./format.js";

/** @typedef {import("./api.js").Count} Count */

/**
 * @typedef {object} Watch
 * @property {Record<string, string>} fields
 * @property {number} reads
 * @property {number} exact the reads in which every value was ok
 * @property {Map<string, {value: Count["value"], since: number}>} seen by feature
 */

const readEveryMillis = 1000;
const separator = " + ";
const kind = /** @type {HTMLSelectElement} */ (byId("kind"));

/** @type {?Watch} */
let current = null;

kind.addEventListener("change", showInputs);
byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const fields = Object.fromEntries([...byId("fields").querySelectorAll("input")].map((input) => [input.name, input.value]));
  current = { fields, reads: 0, exact: 0, seen: new Map() };
  keepReading(current);
});

/** @param {string[][]} keys */
export function offerKeys(keys) {
  const wanted = keys.map((fields) => fields.join(separator));
  if (wanted.join() === [...kind.options].map((option) => option.value).join()) return; // keeps what is being typed
  show(kind, wanted.map((name) => new Option(name)));
  showInputs();
}

function showInputs() {
  show(byId("fields"), kind.value.split(separator).map((name) =>
    html("input", { name, placeholder: name, "aria-label": name, required: "", autocomplete: "off", spellcheck: "false" })));
}

/** @param {Watch} watch */
async function keepReading(watch) {
  while (watch === current) {
    if (!document.hidden) await read(watch);
    await new Promise((resolve) => setTimeout(resolve, readEveryMillis));
  }
}

/** @param {Watch} watch */
async function read(watch) {
  const reply = await fetchCounts(watch.fields).catch((/** @type {Error} */ error) => ({ features: {}, warnings: [error] }));
  if (watch !== current) return;
  /** @type {[string, Count][]} */
  const counts = Object.entries(reply.features);
  watch.reads++;
  if (counts.length > 0 && counts.every(([, count]) => count.status === "ok")) watch.exact++;

  byId("counts-table").hidden = counts.length === 0;
  show(byId("counts"), counts.map(([name, count]) => countRow(watch, name, count)));
  const key = Object.entries(watch.fields).map((field) => field.join(" ")).join(", ");
  const tally = `${whole(watch.exact)} of ${plural(watch.reads, "read")} exact`;
  show(byId("watching"), [
    `Reading ${key} every second: `, html("b", { class: watch.exact === watch.reads ? "good" : "warn" }, tally),
    ...(reply.warnings ?? []).map((warning) => html("span", { class: "bad" }, ` · ${warning.message}`)),
  ]);
}

/** @type {(watch: Watch, name: string, count: Count) => HTMLElement} */
function countRow({ seen }, name, { status, value, reason }) {
  let last = seen.get(name);
  if (!last || last.value !== value) seen.set(name, (last = { value, since: Date.now() }));
  const tone = /** @type {const} */ ({ ok: "good", stale: "warn", unavailable: "bad" })[status];
  return html("tr", {},
    cell(name), numberCell(html("b", {}, value === null ? "none" : whole(value))),
    cell(badge(tone, reason ? `${status}: ${reason}` : status)),
    numberCell(html("span", { class: "muted" }, elapsed(Date.now() - last.since))));
}
