// The bearer token, kept in the tab's session storage.

import { getElement } from "../shared/elements.js";

const STORAGE_KEY = "fieldmesh-token";

export function loadToken() {
  return sessionStorage.getItem(STORAGE_KEY) || "";
}

/** @param {string} token Empty to forget the token. */
export function saveToken(token) {
  sessionStorage.setItem(STORAGE_KEY, token);
  getElement("forget-token", HTMLButtonElement).hidden = !token;
}

/**
 * @param {string} errorMessage
 * @returns {Promise<string>} Empty if the user cancels.
 */
export async function promptForToken(errorMessage) {
  const dialog = getElement("token-dialog", HTMLDialogElement);
  const input = getElement("token", HTMLInputElement);
  getElement("token-error", HTMLElement).textContent = errorMessage;
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  saveToken(dialog.returnValue === "confirm" ? input.value.trim() : "");
  input.value = "";
  return loadToken();
}

/** Takes the token from a #token= fragment, as in the URL that the station prints. */
function importToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) history.replaceState(null, "", location.pathname);
  saveToken(token || loadToken());
}

export function initializeToken() {
  importToken();
  addEventListener("hashchange", importToken);
  getElement("forget-token", HTMLButtonElement).addEventListener("click", () => saveToken(""));
}
