// Keeps the rounds that this tab has seen, and plots them.

import { byId, html, show, svg } from "./dom.js";
import { compact, elapsed, millis, nameOrCount, whole } from "./format.js";

/** @typedef {import("./api.js").Overview} Overview */
/** @typedef {{time: number, rate: ?number, p50: ?number, p99: ?number, lag: number, down: string[]}} Point */
/** @typedef {"rate" | "p50" | "p99" | "lag"} Figure */
/** @typedef {{x: (time: number) => number, y: (value: number) => number}} Scale */

/**
 * @typedef {object} Plot
 * @property {string} id
 * @property {[Figure, string][]} series each with its caption
 * @property {(value: ?number) => string} spell
 * @property {(value: number) => string} spellTick
 * @property {number} leastTop keeps noise near zero from filling the plot
 */

/** @type {Plot[]} */
const plots = [
  { id: "rate", series: [["rate", ""]], spell: whole, spellTick: compact, leastTop: 10 },
  { id: "latency", series: [["p99", "p99"], ["p50", "median"]], spell: millis, spellTick: millis, leastTop: 1 },
  { id: "lag", series: [["lag", ""]], spell: millis, spellTick: millis, leastTop: 100 },
];

const roundsShown = 90;
const longestGapMillis = 5000;
const margin = { left: 48, top: 6, bottom: 20 };

/** @type {Point[]} */
let points = [];
let every = 0;

/** @param {Overview} o */
export function addPoint(o) {
  every = o.every_ms;
  points = points.filter((p) => p.time < o.time_ms && p.time >= o.time_ms - roundsShown * every);
  const down = o.nodes.filter((n) => !n.up).map((n) => n.name);
  points.push({ time: o.time_ms, rate: o.events_per_second, p50: o.p50_ms, p99: o.p99_ms, lag: o.stream_lag_ms, down });
  drawPlots();
}

export function drawPlots() {
  const latest = points.at(-1);
  if (!latest) return;
  for (const plot of plots) {
    show(byId(plot.id), plot.series.map(([figure, caption], i) =>
      html("span", { class: `series-${i}` }, html("b", {}, plot.spell(latest[figure])), ` ${caption}`)));
    draw(plot, latest.time);
  }
}

/**
 * @param {Plot} plot
 * @param {number} now
 */
function draw(plot, now) {
  const canvas = byId(`${plot.id}-plot`);
  const { width, height } = canvas.getBoundingClientRect();
  const span = roundsShown * every;
  const top = roundUp(Math.max(plot.leastTop, ...plot.series.flatMap(([figure]) => points.map((p) => p[figure] ?? 0))));
  /** @type {Scale} */
  const scale = {
    x: (time) => width - ((now - time) / span) * (width - margin.left),
    y: (value) => margin.top + (1 - value / top) * (height - margin.top - margin.bottom),
  };
  const grid = [0, top / 2, top].flatMap((value) => [
    svg("line", { class: "grid", x1: margin.left, x2: width, y1: scale.y(value), y2: scale.y(value) }),
    svg("text", { x: margin.left - 6, y: scale.y(value) + 4, "text-anchor": "end" }, plot.spellTick(value)),
  ]);
  canvas.replaceChildren(
    ...grid,
    svg("text", { x: margin.left, y: height - 3 }, `${elapsed(span)} ago`),
    svg("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
    ...outages(scale),
    ...plot.series.flatMap(([figure], i) => curves(figure, `series-${i}`, scale)),
  );
}

/** @param {number} value */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 3, 4, 6, 8].find((step) => step * power >= value) ?? 10);
}

/**
 * Returns the unbroken runs of points that pass a test.
 * @param {(point: Point) => boolean} test
 */
function runs(test) {
  /** @type {Point[][]} */
  const found = [];
  points.forEach((p, i) => {
    if (!test(p)) return;
    const continues = i > 0 && test(points[i - 1]) && p.time - points[i - 1].time <= every + longestGapMillis;
    if (continues) found[found.length - 1].push(p);
    else found.push([p]);
  });
  return found;
}

/** @type {(figure: Figure, series: string, scale: Scale) => SVGElement[]} */
function curves(figure, series, { x, y }) {
  return runs((p) => p[figure] !== null).flatMap((run) => {
    const line = `M${run.map((p) => `${x(p.time)},${y(p[figure] ?? 0)}`).join("L")}`;
    return [
      svg("path", { class: `area ${series}`, d: `${line}V${y(0)}H${x(run[0].time)}Z` }),
      svg("path", { class: `curve ${series}`, d: `${line}h0` }), // h0 makes a lone point a dot
    ];
  });
}

/**
 * Shades the times when a node didn't answer.
 * @param {Scale} scale
 */
function outages({ x, y }) {
  return runs((p) => p.down.length > 0).flatMap((run, i, all) => {
    const last = run[run.length - 1];
    const left = Math.max(margin.left, x(run[0].time - every));
    const right = x(last.time);
    const shade = svg("rect", { class: "outage", x: left, width: right - left, y: margin.top, height: y(0) - margin.top });
    if (i < all.length - 1) return [shade];
    const label = `${nameOrCount(last.down)} down`;
    return [shade, svg("text", { class: "outage-label", x: right - 4, y: margin.top - 4, "text-anchor": "end" }, label)];
  });
}
