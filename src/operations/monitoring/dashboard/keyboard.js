// A list of links is one Tab stop, within which the arrow keys move. "/" focuses the feed filter.

const LIST_SELECTOR = ".clients, #feeds, #lookup tbody";
const STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1 };

// Call it after the links below `parent` have changed.
export function updateTabStops(parent) {
  for (const list of [parent, ...parent.querySelectorAll(LIST_SELECTOR)]) {
    if (!list.matches(LIST_SELECTOR)) continue;
    const links = [...list.querySelectorAll("a")];
    const stop = links.includes(document.activeElement) ? document.activeElement : links[0];
    for (const link of links) link.tabIndex = link === stop ? 0 : -1;
  }
}

document.addEventListener("keydown", (event) => {
  if (event.altKey || event.ctrlKey || event.metaKey || event.target.matches("input, select")) return;
  const list = event.target.matches("a") ? event.target.closest(LIST_SELECTOR) : null;
  if (event.key === "/") {
    document.getElementById("feed-filter").focus();
  } else if (list && event.key in STEPS) {
    const links = [...list.querySelectorAll("a")];
    links[links.indexOf(event.target) + STEPS[event.key]]?.focus();
    updateTabStops(list);
  } else {
    return;
  }
  event.preventDefault();
});
