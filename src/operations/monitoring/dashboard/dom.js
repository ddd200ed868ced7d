// Builds and updates elements. Text is always a text node, never markup.
import { updateTabStops } from "./keyboard.js";

const SVG_TAGS = new Set(["svg", "g", "path", "rect", "line", "circle", "text", "title"]);

export function createElement(tag, attributes = {}, ...children) {
  const namespace = SVG_TAGS.has(tag) ? "http://www.w3.org/2000/svg" : "http://www.w3.org/1999/xhtml";
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  element.append(...children.flat());
  return element;
}

// The content security policy forbids the style attribute, but not the style object.
function setAttribute(element, name, value) {
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

const getLinkTarget = (node) => node.getAttribute?.("href");
// A link never changes its target under the keyboard's focus.
const isReusable = (existing, child) =>
  existing.nodeName === child.nodeName && getLinkTarget(existing) === getLinkTarget(child);

// Reuses existing nodes, so that tooltips, text selection and scroll positions survive a refresh.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (!isReusable(existing, child)) existing.replaceWith(child);
    else if (!existing.isEqualNode(child)) updateNode(existing, child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function updateNode(existing, replacement) {
  if (existing.nodeType === Node.TEXT_NODE) {
    existing.data = replacement.data;
    return;
  }
  for (const name of existing.getAttributeNames()) {
    // The reader, not the data, opens a <details>.
    if (!replacement.hasAttribute(name) && name !== "open" && name !== "tabindex") existing.removeAttribute(name);
  }
  for (const { name, value } of replacement.attributes) setAttribute(existing, name, value);
  updateChildren(existing, [...replacement.childNodes]);
}

export function render(id, ...children) {
  const parent = document.getElementById(id);
  const focused = document.activeElement;
  updateChildren(parent, [...createElement("div", {}, ...children).childNodes]);
  if (focused && !focused.isConnected) {
    const successor = [...parent.querySelectorAll("a")].find((link) => getLinkTarget(link) === getLinkTarget(focused));
    successor?.focus({ preventScroll: true });
  }
  updateTabStops(parent);
}
