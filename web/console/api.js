// The client of docs/station-api.md.

import { loadToken, promptForToken } from "./token.js";

// A relative URL would inherit a login in the page's URL, which fetch() refuses.
const API_URL = `${location.origin}/api/v1/`;
const READ_TIMEOUT_MS = 8000;
// The answer may wait 60 s for the farthest pump.
const LOCKOUT_TIMEOUT_MS = 75000;
const WRITE_TIMEOUT_MS = 25000;
// A pump sends a close even if it cannot store it.
const UNKNOWN_OUTCOME_CODES = [
  "unreachable", "timed_out", "connection_lost", "internal_error", "storage_failure", "unconfirmed",
  "outcome_unknown",
];

export class ApiError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(code === "not_connected" ? "the pump’s fieldmeshd does not answer" : message);
    this.code = code;
  }
}

/**
 * Returns true if the request that threw `error` certainly changed nothing.
 * @param {unknown} error
 */
export function isRefusal(error) {
  return error instanceof ApiError && !UNKNOWN_OUTCOME_CODES.includes(error.code);
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/** @param {Response} [response] A reply that is not the station's, such as a proxy's. */
function createUnreachableError(response) {
  return new ApiError(response && response.status === 401
    ? { code: "login_required", message: "the proxy needs a login; reload the page" }
    : { code: "unreachable", message: "the station is unreachable" });
}

/**
 * `timeoutMs` limits the time without received data, so a large response survives a slow link.
 * @param {string} path
 * @param {RequestInit} options
 */
export async function fetchJson(path, options = {}, timeoutMs = READ_TIMEOUT_MS) {
  const cancellation = new AbortController();
  const abortRequest = () => cancellation.abort();
  if (options.signal) options.signal.addEventListener("abort", abortRequest);
  let timer = setTimeout(abortRequest, timeoutMs);
  const progressMonitor = new TransformStream({
    transform(chunk, output) {
      clearTimeout(timer);
      timer = setTimeout(abortRequest, timeoutMs);
      output.enqueue(chunk);
    },
  });
  let response, body;
  try {
    const { signal } = cancellation;
    response = await fetch(API_URL + path, { ...options, cache: "no-store", signal });
    body = await new Response(response.body && response.body.pipeThrough(progressMonitor)).json();
  } catch {
    throw createUnreachableError(response);
  }
  if (!response.ok) throw body && body.error ? new ApiError(body.error) : createUnreachableError();
  return body;
}

/** @type {Promise<string> | undefined} */
let tokenPrompt;

/**
 * Concurrent requests share the first one's prompt. Throws if the user cancels.
 * @param {string} errorMessage
 */
async function requestToken(errorMessage) {
  tokenPrompt =
    tokenPrompt || promptForToken(errorMessage).finally(() => (tokenPrompt = undefined));
  const token = await tokenPrompt;
  if (!token) throw new ApiError({ code: "unauthorized", message: "it needs the station token" });
  return token;
}

export async function requireToken() {
  return loadToken() || requestToken("");
}

/**
 * Prompts for the token until the station accepts one or the user cancels.
 * @param {string} path
 * @param {object} parameters
 */
export async function postJson(path, parameters) {
  const body = JSON.stringify(parameters);
  for (let token = await requireToken(); ;) {
    // A proxy may use Authorization for its login, and may change Host.
    const headers = {
      "Fieldmesh-Token": token, "Fieldmesh-Origin": location.origin,
      "Content-Type": "application/json",
    };
    try {
      return await fetchJson(path, { method: "POST", headers, body }, WRITE_TIMEOUT_MS);
    } catch (error) {
      if (!hasErrorCode(error, "unauthorized")) throw error;
    }
    token = await requestToken("The station refused that token.");
  }
}

/** @returns {Promise<import("./types").Status>} */
export function fetchStatus() {
  return fetchJson("status");
}

/** @returns {Promise<import("./types").Lockout>} */
export function fetchLockout() {
  return fetchJson("lockout", {}, LOCKOUT_TIMEOUT_MS);
}

/** @returns {Promise<import("./types").FirmwareProgress>} */
export function fetchFirmware() {
  return fetchJson("firmware");
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<import("./types").ControllerTable>}
 */
export async function fetchControllers(signal) {
  const { columns, rows, ...table } = await fetchJson("controllers", { signal });
  /** @param {unknown[]} row */
  const parseRow = (row) => {
    /** @type {Record<string, unknown>} */
    const controller = {};
    row.forEach((value, index) => (controller[columns[index]] = value));
    return controller;
  };
  return { ...table, controllers: rows.map(parseRow) };
}

/**
 * @param {number} controllerId
 * @returns {Promise<import("./types").ValveCommand[]>} Newest first.
 */
export async function fetchValveCommands(controllerId) {
  return (await fetchJson(`controllers/${controllerId}/valve`)).commands;
}

/**
 * Reads the present state of the valves that `command` addresses.
 * @param {import("./types").Command} command
 * @returns {Promise<import("./types").ValveStatus>}
 */
export async function fetchValveStatus({ path, request, controllerIds }) {
  const query = "block" in request ? `?block=${encodeURIComponent(request.block)}` : "";
  const { valve_state, valves, version_token } = await fetchJson(path + query);
  /** @type {{controller: number, valve_state?: import("./types").ValveState}[]} */
  const members = valves || [{ controller: controllerIds[0], valve_state }];
  return {
    versionToken: valves ? version_token : valve_state.version_token,
    positions: new Map(members.flatMap(({ controller, valve_state: state }) =>
      (state ? [[controller, state.position]] : []))),
  };
}

/**
 * @param {number} controllerId
 * @returns {Promise<import("./types").Assignment>}
 */
export function fetchAssignment(controllerId) {
  return fetchJson(`controllers/${controllerId}/assignment`);
}

/**
 * @param {number} controllerId
 * @returns {Promise<import("./types").CoverageInterval[]>} Oldest first.
 */
export async function fetchCoverage(controllerId) {
  /** @type {{controller: number, intervals: import("./types").CoverageInterval[]}[]} */
  const entries = (await fetchJson(`coverage?site=${controllerId}`)).controllers;
  return entries.filter(({ controller }) => controller === controllerId)
    .flatMap(({ intervals }) => intervals);
}

/** @returns {Promise<import("./types").Recovery | null>} */
export async function fetchRecovery() {
  return (await fetchJson("recovery")).recovery;
}

/**
 * @param {number} controllerId
 * @param {number} limit
 * @returns {Promise<import("./types").Reading[]>} Newest first.
 */
export async function fetchLatestReadings(controllerId, limit) {
  const query = `site=${controllerId}&order=newest&limit=${limit}&standby=true`;
  return (await fetchJson(`readings?${query}`)).readings;
}

/**
 * @param {number} controllerId
 * @returns {Promise<{round_trip_ms: number, neighbors: import("./types").Neighbor[]}>}
 */
export function pingController(controllerId) {
  return postJson(`controllers/${controllerId}/ping`, {});
}

/**
 * @param {string} order
 * @returns {Promise<import("./types").OrderResult>}
 */
export function submitOrder(order) {
  return postJson("orders", { order });
}
