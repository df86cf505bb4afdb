import { createElement } from "../shared/elements.js";
import { createTextMatcher } from "../shared/search.js";
import { formatCount } from "./format.js";

/**
 * The first cell of a row with `showOnMap` is a button that calls it.
 * @typedef {{cells: (string | number)[], showOnMap?: () => void}} TableRow
 */

const PREVIEW_ROW_COUNT = 15;

/**
 * An apostrophe keeps a spreadsheet from reading text as a formula, whatever its separator.
 * @param {string | number} cell
 */
function formatCsvCell(cell) {
  if (typeof cell === "number") return cell;
  return `"${cell.replace(/((?:^|[;\t])[\s"]*)([=+@-])/g, "$1'$2").replace(/"/g, "\"\"")}"`;
}

/** @type {(fileName: string, rows: (string | number)[][]) => void} */
function downloadCsv(fileName, rows) {
  const lines = rows.map((cells) => `${cells.map(formatCsvCell).join(",")}\r\n`);
  const href = URL.createObjectURL(new Blob(["\ufeff", lines.join("")], { type: "text/csv" }));
  Object.assign(createElement("a"), { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

/** @type {(label: string, className: string, onclick: () => void) => HTMLButtonElement} */
function createButton(label, className, onclick) {
  return Object.assign(createElement("button", label), { className, onclick });
}

/** @param {TableRow} row */
function createBodyRow({ cells, showOnMap }) {
  return createElement("tr", ...cells.map(String).map((text, index) =>
    createElement("td", index === 0 && showOnMap ? createButton(text, "link", showOnMap) : text)));
}

/**
 * Appends a table and its CSV download. A long one starts with its first rows, and has a filter.
 * @param {HTMLElement} section Its id names the CSV file.
 * @param {string[]} headers
 * @param {TableRow[]} rows
 */
export function appendTable(section, headers, rows) {
  if (rows.length === 0) return section.append(createElement("p", "None."));
  const head = createElement("tr", ...headers.map((header) => createElement("th", header)));
  const body = createElement("tbody");
  const filter = Object.assign(createElement("input"), {
    type: "search",
    placeholder: "Filter",
    ariaLabel: "Filter rows",
    autocomplete: "off",
    hidden: rows.length <= PREVIEW_ROW_COUNT,
  });
  let isExpanded = false;
  const listMatches = () => {
    const matchesQuery = createTextMatcher(filter.value);
    return rows.filter(({ cells }) => matchesQuery(cells.join(" ")));
  };
  const renderRows = () => {
    const matches = listMatches();
    body.replaceChildren();
    for (const row of isExpanded ? matches : matches.slice(0, PREVIEW_ROW_COUNT)) {
      body.append(createBodyRow(row));
    }
    caption.textContent = `${formatCount(body.rows.length)} of ${formatCount(matches.length)} rows`;
    expander.textContent = isExpanded ? "Show fewer" : "Show all";
    expander.hidden = matches.length <= PREVIEW_ROW_COUNT;
  };
  const caption = createElement("output");
  const expander = createButton("", "expand", () => {
    isExpanded = !isExpanded;
    renderRows();
  });
  const download = createButton("Download CSV", "download", () =>
    downloadCsv(`${section.id}.csv`, [headers, ...listMatches().map(({ cells }) => cells)]));
  filter.addEventListener("input", renderRows);
  renderRows();
  const controls = createElement("div", filter, caption, expander, download);
  controls.className = "controls";
  const scroller = createElement("div", createElement("table", createElement("thead", head), body));
  scroller.className = "scroller";
  section.append(controls, scroller);
}
