// A short, searchable list of devices that can be extended.

import { getElement } from "../shared/elements.js";
import { renderItems, setText, setTextById } from "./dom.js";
import { createMatcher } from "./filters.js";
import { formatNumber } from "./format.js";

const INITIAL_ENTRY_COUNT = 4;
const ENTRY_COUNT_STEP = 100;

/** @template {import("./types").Device} Device */
export class DeviceList {
  /**
   * @param {string} id Of the list. Its controls are `id`-search, `id`-more and `id`-note.
   * @param {(fields: Element[], device: Device) => void} renderEntry
   */
  constructor(id, renderEntry) {
    this.id = id;
    this.renderEntry = renderEntry;
    /** @type {Device[]} */
    this.devices = [];
    this.emptyNote = "";
    this.entryCount = INITIAL_ENTRY_COUNT;
    this.search = getElement(`${id}-search`, HTMLInputElement);
    this.moreButton = getElement(`${id}-more`, HTMLButtonElement);
    this.search.addEventListener("input", () => this.showEntries(INITIAL_ENTRY_COUNT));
    this.moreButton.addEventListener("click", () =>
      this.showEntries(this.entryCount + ENTRY_COUNT_STEP));
  }

  /**
   * @param {Device[]} devices
   * @param {string} emptyNote Shown while no device matches.
   */
  setDevices(devices, emptyNote) {
    this.devices = devices;
    this.emptyNote = emptyNote;
    this.showEntries(this.entryCount);
  }

  /** @param {number} entryCount */
  showEntries(entryCount) {
    this.entryCount = entryCount;
    const matches = this.devices.filter(createMatcher(this.search.value));
    renderItems(this.id, matches.slice(0, entryCount), "id", this.renderEntry);
    this.moreButton.hidden = matches.length <= entryCount;
    setText(this.moreButton, `Show more (${formatNumber(matches.length - entryCount)})`);
    setTextById(`${this.id}-note`,
      matches.length > 0 ? "" : `${this.search.value ? "No match" : "None"}. ${this.emptyNote}`);
  }
}
