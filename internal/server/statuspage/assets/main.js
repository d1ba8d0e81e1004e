// Polls the node while the tab is visible, and handles signing in and losing the node.

import { fetchOverview, hasToken, Removed, setToken, Unauthenticated } from "./api.js";
import { showCluster, showVerdict } from "./cluster.js";
import { byId, html, show } from "./dom.js";
import { offerFeatures } from "./highest.js";
import { offerKeys } from "./lookup.js";
import { addPoint, drawPlots } from "./plots.js";

const retryMillis = 1000;
const othersOffered = 5;

/** @type {?import("./api.js").Overview} */
let latest = null;

addEventListener("resize", drawPlots);
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (byId("token"));
  setToken(input.value.trim());
  input.value = "";
  byId("sign-in").hidden = true;
  poll();
});
poll();

async function poll() {
  const began = performance.now();
  try {
    if (!document.hidden) showOverview(await fetchOverview());
  } catch (error) {
    if (error instanceof Unauthenticated) return askForToken(error);
    showLost(/** @type {Error} */ (error));
  }
  setTimeout(poll, began + (latest?.every_ms ?? retryMillis) - performance.now());
}

/** @param {import("./api.js").Overview} overview */
function showOverview(overview) {
  latest = overview;
  byId("lost").hidden = true;
  byId("cluster").hidden = false;
  showCluster(overview);
  addPoint(overview);
  offerKeys(overview.keys);
  offerFeatures();
}

/** @param {Error} refusal */
function askForToken(refusal) {
  showVerdict("warn", "Not signed in");
  show(byId("refusal"), hasToken() ? [`Refused: ${refusal.message}.`] : []);
  byId("cluster").hidden = byId("lost").hidden = true;
  byId("sign-in").hidden = false;
  byId("token").focus();
}

/**
 * Nodes refuse calls from each other's pages, so this page can only link to them.
 * @param {Error} error
 */
function showLost(error) {
  const name = latest?.served_by ?? "this node";
  const others = (latest?.nodes ?? []).filter((n) => n.up && n.name !== name).slice(0, othersOffered);
  const removed = error instanceof Removed;
  if (removed) byId("cluster").hidden = true;
  showVerdict("bad", removed ? "No longer a member" : `No answer from ${name}`);
  show(byId("lost"), [
    removed ? "This node was removed from the cluster." : `This page can't reach ${name} (${error.message}), and keeps trying.`,
    ...(others.length > 0 ? [" The cluster may be fine. Every node serves the same page:"] : []),
    ...others.map((n) => html("a", { href: `${location.protocol}//${n.addr}/` }, n.name)),
  ]);
  byId("lost").hidden = false;
}
