// Shows the latest round: the verdict, the hottest keys, the nodes and the shards.

import { badge, byId, cell, html, numberCell, show } from "./dom.js";
import { bytes, elapsed, millis, nameOrCount, plural, whole } from "./format.js";

/** @typedef {import("./api.js").Overview} Overview */
/** @typedef {import("./api.js").NodeRow} NodeRow */
/** @typedef {import("./dom.js").Tone} Tone */

const mostNumberedShards = 120;

/** @param {Overview} o */
export function showCluster(o) {
  document.title = `${o.cluster} · Velocity`;
  show(byId("about"), [`cluster ${o.cluster}, as ${o.served_by} sees it every ${elapsed(o.every_ms)}`]);
  showVerdict(...verdict(o));
  showBusyKeys(o.top.keys);
  showNodes(o.nodes);
  showShards(o);
}

/** @type {(tone: Tone, text: string) => void} */
export function showVerdict(tone, text) {
  byId("verdict").className = `badge ${tone}`;
  show(byId("verdict"), [text]);
}

/** @type {(o: Overview, state: import("./api.js").ShardState) => number} */
const countShards = (o, state) => o.shards.filter((s) => s.state === state).length;

/** @type {(o: Overview) => [Tone, string]} */
function verdict(o) {
  const down = o.nodes.filter((n) => !n.up).map((n) => n.name);
  const behind = o.nodes.filter((n) => n.behind).map((n) => n.name);
  const cause = down.length > 0 ? `${nameOrCount(down)} down. ` : "";
  const unavailable = countShards(o, "unavailable");
  if (unavailable > 0) return ["bad", `${cause}No majority in ${plural(unavailable, "shard")}: answers there are flagged`];
  if (o.nodes.some((n) => n.disk_error)) return ["bad", `${cause}A disk is failing`];
  if (behind.length > 0) return ["bad", `${cause}Calls reach ${nameOrCount(behind)} late: overload, or a caller's slow clock`];
  if (o.control === "unavailable") return ["warn", `${cause}Answers are unaffected, but the cluster map can't change`];
  if (cause || countShards(o, "degraded") > 0) return ["warn", `${cause}Every shard has a majority, so answers are unaffected`];
  return ["good", "All nodes and replicas serve"];
}

/** @param {string[]} texts */
const lines = (texts) => html("code", { class: "texts muted" }, ...texts.map((text) => html("span", {}, `${text} `)));

/** @param {import("./api.js").BusyKey[]} keys */
function showBusyKeys(keys) {
  const rows = keys.map((k) => {
    const bar = html("span", { class: "bar" });
    bar.style.width = `${(40 * k.per_second) / keys[0].per_second}px`;
    return html("tr", {},
      cell(k.by.join(" + ")), cell(lines(k.key)), cell(bar),
      numberCell(html("b", {}, k.per_second.toFixed(k.per_second < 100 ? 1 : 0))),
      cell(lines(k.ids.slice(0, 2))));
  });
  const none = html("tr", {}, html("td", { colspan: 5, class: "muted" },
    "No key is busy. To see an attack on a test cluster, run ", html("code", {}, "velocity load --scenario attacks --duration 1m")));
  show(byId("busy-keys"), rows.length > 0 ? rows : [none]);
}

/** @type {(n: NodeRow) => [Tone, string]} */
function nodeState(n) {
  if (!n.up) return ["bad", "down"];
  if (n.disk_error) return ["bad", "disk failing"];
  if (!n.ready) return ["warn", "not ready"];
  if (n.behind) return ["warn", "behind"];
  return n.leaving ? ["warn", n.leaving] : ["good", "up"];
}

/** @param {NodeRow[]} nodes */
function showNodes(nodes) {
  const urgency = (/** @type {NodeRow} */ n) => ["good", "warn", "bad"].indexOf(nodeState(n)[0]);
  show(byId("node-summary"), [`${nodes.filter((n) => n.up).length} of ${nodes.length} up`]);
  show(byId("nodes"), nodes.toSorted((a, b) => urgency(b) - urgency(a)).map(nodeRow));
}

/** @param {NodeRow} n */
function nodeRow(n) {
  const name = html("td", { title: n.version ?? "" },
    html("b", {}, n.name), html("span", { class: "muted" }, ` ${[n.addr, n.zone].filter(Boolean).join(" · ")}`));
  const state = html("td", { title: n.disk_error ?? "" }, badge(...nodeState(n)));
  if (!n.up) {
    const reason = n.error?.split(": ").at(-1) ?? "";
    return html("tr", {}, name, state, html("td", { colspan: 6, class: "muted number", title: n.error ?? "" }, reason));
  }
  const figures = [
    `${n.serving} of ${n.replicas}`, whole(n.calls_per_second), millis(n.p99_ms), millis(n.stream_lag_ms),
    bytes(n.memory_bytes), bytes(n.disk_bytes),
  ];
  return html("tr", {}, name, state, ...figures.map((text) => numberCell(text)));
}

/** @param {Overview} o */
function showShards(o) {
  const served = o.shards.length - countShards(o, "unavailable");
  show(byId("shard-summary"), [`${served} of ${o.shards.length} have a majority`]);
  byId("shards").classList.toggle("dense", o.shards.length > mostNumberedShards);
  show(byId("shards"), o.shards.map((s, id) => {
    const title = `Shard ${id} on ${s.seats.join(", ")}: ${s.serving} serving, led by ${s.leader || "none"}`;
    return html("span", { class: `cell ${s.state}`, title }, String(id));
  }));
}
