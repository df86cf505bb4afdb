import { createElement } from "../shared/elements.js";

const MAX_TABLE_ROW_COUNT = 15;

/**
 * Clears `canvas`, matches its resolution to its size, and returns a context in CSS pixels.
 * @param {HTMLCanvasElement} canvas
 */
export function resetCanvas(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "12px system-ui, sans-serif";
  return context;
}

/**
 * Appends a table. A long one shows its first rows, and has a filter.
 * @param {HTMLElement} section
 * @param {string[]} headers
 * @param {(string | number)[][]} rows
 */
export function appendTable(section, headers, rows) {
  /** @type {(tag: "th" | "td", cells: (string | number)[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", ...cells.map((cell) => createElement(tag, String(cell))));
  const body = createElement("tbody");
  const table = createElement("table", createElement("thead", createRow("th", headers)), body);
  const caption = createElement("p");
  const filter = Object.assign(createElement("input"), { type: "search", placeholder: "Filter" });
  filter.setAttribute("aria-label", "Filter rows");
  const renderRows = () => {
    const query = filter.value.toLowerCase();
    const matches = rows.filter((row) => row.join(" ").toLowerCase().includes(query));
    const visible = matches.slice(0, MAX_TABLE_ROW_COUNT);
    body.replaceChildren(...visible.map((row) => createRow("td", row)));
    caption.textContent = `${visible.length} of ${matches.length} rows. report.json lists all.`;
  };
  filter.addEventListener("input", renderRows);
  renderRows();
  if (rows.length > MAX_TABLE_ROW_COUNT) section.append(filter, table, caption);
  else section.append(rows.length > 0 ? table : createElement("p", "None."));
}
