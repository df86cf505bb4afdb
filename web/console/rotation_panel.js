// Rotation progress, the stragglers and the revoked devices.

import { getElement } from "../shared/elements.js";
import { addClickListener, addItemClickListener, renderItems, setText, setTextById }
  from "./dom.js";
import { createMatcher } from "./filters.js";
import { formatAge, formatCount, formatName, formatNumber } from "./format.js";

/** @typedef {import("./types").Rotation} Rotation */
/** @typedef {{answer: string, tone: import("./types").Tone, reason: string}} Verdict */

const MAX_ENTRY_COUNT = 4;

/**
 * @param {Rotation} rotation
 * @returns {Verdict}
 */
function getVerdict({ complete, has_site_list, revoked, total_count, current_count }) {
  if (total_count === 0) {
    return { answer: "Unknown", tone: "neutral", reason: "This pump has no active controller." };
  }
  if (!complete) {
    const count = formatCount(total_count - current_count, "controller");
    const reason = `Waiting for ${count} to confirm the current key.`;
    return { answer: revoked.length > 0 ? "Not yet" : "In progress", tone: "warning", reason };
  }
  if (!has_site_list) {
    const reason = "Every controller seen so far has the current key, but the station has no " +
      "site list, so it cannot tell whether there are others.";
    return { answer: "Unconfirmed", tone: "warning", reason };
  }
  if (revoked.length === 0) {
    return { answer: "Up to date", tone: "ok", reason: "Every controller has the current key." };
  }
  const subject = revoked.length === 1
    ? `Device ${revoked[0].id} is`
    : `The ${formatNumber(revoked.length)} devices listed as revoked are`;
  const reason = `${subject} locked out of every controller of this pump.`;
  return { answer: "Yes", tone: "ok", reason };
}

/** @param {Verdict} verdict */
function renderVerdict({ answer, tone, reason }) {
  setTextById("verdict", answer, tone);
  setTextById("verdict-reason", reason);
}

/** @param {Rotation} rotation */
function renderProgress({ epoch, total_count, current_count }) {
  // Rounded down, so that one straggler among thousands does not show as 100%.
  const percent = Math.floor((100 * current_count) / Math.max(total_count, 1));
  getElement("progress", HTMLProgressElement).value = percent / 100;
  setTextById("progress-percent", `${percent}%`);
  setTextById("progress-counts", `${formatNumber(current_count)} of ` +
    `${formatCount(total_count, "controller")} confirmed epoch ${epoch}`);
}

/** @param {unknown[]} entries */
function formatOverflow(entries) {
  const hiddenCount = entries.length - MAX_ENTRY_COUNT;
  return hiddenCount > 0 ? `and ${formatNumber(hiddenCount)} more` : "";
}

/** @param {Rotation} rotation */
function renderStragglers({ stragglers, time_us }) {
  const oldestFirst = [...stragglers].sort((a, b) => (a.last_seen_us || 0) - (b.last_seen_us || 0));
  renderItems("stragglers", oldestFirst.slice(0, MAX_ENTRY_COUNT), "id", ([name, age], entry) => {
    setText(name, formatName(entry));
    setText(age, entry.last_seen_us ? formatAge(entry.last_seen_us, time_us) : "never seen");
  });
  setTextById("straggler-heading", `Waiting for (${formatNumber(stragglers.length)})`);
  setTextById("straggler-note", stragglers.length > 0 ? formatOverflow(stragglers) : "None.");
  getElement("list-stragglers", HTMLButtonElement).hidden = stragglers.length === 0;
}

export class RotationPanel {
  /**
   * @param {(id: number) => void} onSelect
   * @param {() => void} onListStragglers
   */
  constructor(onSelect, onListStragglers) {
    /** @type {import("./types").Device[]} */
    this.revoked = [];
    this.search = getElement("revoked-search", HTMLInputElement);
    this.search.addEventListener("input", () => this.renderRevoked());
    addItemClickListener("stragglers", onSelect);
    addClickListener("list-stragglers", onListStragglers);
  }

  /** @param {Rotation} rotation */
  setRotation(rotation) {
    this.revoked = rotation.revoked;
    const question = this.revoked.length > 0 ? "Is the thief locked out yet?" : "Network key";
    setTextById("rotation-question", question);
    renderVerdict(getVerdict(rotation));
    renderProgress(rotation);
    renderStragglers(rotation);
    this.renderRevoked();
  }

  clearVerdict() {
    renderVerdict({ answer: "Unknown", tone: "neutral", reason: "There is no current data." });
  }

  renderRevoked() {
    const matches = this.revoked.filter(createMatcher(this.search.value));
    renderItems("revoked", matches.slice(0, MAX_ENTRY_COUNT), "id", ([name, id], device) => {
      setText(name, formatName(device));
      setText(id, `id ${device.id}`);
    });
    setTextById("revoked-heading", `Revoked (${formatNumber(this.revoked.length)})`);
    setTextById("revoked-note", matches.length > 0
      ? formatOverflow(matches)
      : `${this.search.value ? "No match" : "None"}. A stolen device is not locked out until ` +
        "this pump has the order that revokes it.");
  }
}
