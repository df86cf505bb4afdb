// What the user has selected, searched and sorted by. It outlasts a reload of the tab.

/** @typedef {import("./types").ViewState} ViewState */

const STORAGE_KEY = "fieldmesh-view";

/** @returns {Partial<ViewState>} */
export function loadViewState() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) || "{}");
}

/** @param {Partial<ViewState>} changes */
export function saveViewState(changes) {
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ ...loadViewState(), ...changes }));
}
