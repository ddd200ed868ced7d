// The buttons that page through a list.
import { createElement } from "./dom.js";
import { formatCount } from "./widgets.js";

export class Pager {
  offset = 0;

  // The element `id` contains the buttons. `onChange` is called after one has changed `offset`.
  constructor(id, pageSize, onChange) {
    this.pageSize = pageSize;
    document.getElementById(id).addEventListener("click", ({ target }) => {
      if (!target.dataset.step || target.getAttribute("aria-disabled") === "true") return;
      this.offset = Math.max(0, this.offset + pageSize * Number(target.dataset.step));
      onChange();
    });
  }

  // Moves to the last page if the list has shrunk to `count` items.
  limitOffset(count) {
    this.offset = Math.min(this.offset, Math.max(0, Math.ceil(count / this.pageSize) - 1) * this.pageSize);
  }

  // A disabled button would lose the focus, so aria-disabled stands in.
  createButtons(count) {
    if (count <= this.pageSize && this.offset === 0) return "";
    const end = Math.min(count, this.offset + this.pageSize);
    const createButton = (text, step, isDisabled) =>
      createElement("button", { type: "button", "data-step": step, "aria-disabled": isDisabled }, text);
    return createElement(
      "span",
      { class: "pager" },
      createButton("Previous", -1, this.offset === 0),
      `${formatCount(this.offset + 1)}–${formatCount(end)} of ${formatCount(count)}`,
      createButton("Next", 1, end >= count),
    );
  }
}
