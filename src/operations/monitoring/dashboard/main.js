// Polls /network while the page is visible, and renders it.
import { pairPaths, renderMap, renderPaths } from "./backbone.js";
import { render } from "./dom.js";
import { renderHealth, renderState, renderUnsettledHealth } from "./health.js";
import { History } from "./history.js";
import { updateLookup } from "./lookup.js";
import { createNodePager, renderNodes, renderRegions } from "./nodes.js";
import { renderFeeds, renderTotals } from "./overview.js";
import { fetchDocument } from "./widgets.js";

const REFRESH_INTERVAL_MS = 1000;

const history = new History();
const feedFilter = document.getElementById("feed-filter");
const nodeFilter = document.getElementById("node-filter");
const nodePager = createNodePager(renderFilteredSections);
let view = null;
let viewTime = 0;

// Every word must occur in some field. A word in double quotes must equal a field.
function createMatcher(input) {
  const words = input.value.toLowerCase().split(/\s+/);
  const matchesWord = (field, word) => field.includes(word) || `"${field}"` === word;
  return (...fields) => words.every((word) => fields.some((field) => matchesWord(field.toLowerCase(), word)));
}

function renderFilteredSections() {
  if (!view) return;
  renderFeeds(view, history, createMatcher(feedFilter));
  renderNodes(view, createMatcher(nodeFilter), nodePager);
}

function renderView() {
  history.setTime(performance.now() / 1000);
  const paths = pairPaths(view);
  renderHealth(view);
  updateLookup(view);
  render("source", `Seen from ${view.gateway} at ${new Date().toISOString().slice(11, 19)} UTC`);
  renderTotals(view, history);
  renderMap(view, paths);
  renderPaths(paths, history);
  renderRegions(view);
  renderFilteredSections();
}

function describeSilence() {
  const ageSeconds = Math.round((performance.now() - viewTime) / 1000);
  return `${view ? `${view.gateway} last answered ${ageSeconds} s ago. ` : ""}Open the page of another gateway.`;
}

async function refreshView() {
  setTimeout(refreshView, REFRESH_INTERVAL_MS);
  if (document.hidden) return renderState("Paused", "neutral");
  const fetched = await fetchDocument("network");
  if (!fetched) return renderState("The gateway does not answer", "bad", describeSilence());
  if (!fetched.settled) return renderUnsettledHealth(fetched);
  view = fetched;
  viewTime = performance.now();
  renderView();
}

feedFilter.addEventListener("input", renderFilteredSections);
nodeFilter.addEventListener("input", () => {
  nodePager.offset = 0;
  renderFilteredSections();
});
document.getElementById("regions").addEventListener("click", ({ target }) => {
  if (!target.dataset.node) return;
  nodeFilter.value = `"${target.dataset.node}"`;
  renderFilteredSections();
  nodeFilter.scrollIntoView({ behavior: "smooth", block: "center" });
});
refreshView();
