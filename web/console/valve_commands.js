// Valve commands keep the order of their clicks and run at most once, although requests can be
// delayed, overtake each other, and end without a reply. An open carries a version token, so it has
// no effect after any later command. A close or a cancel carries none, so nothing can prevent it.

import { ApiError, fetchValveStatus, hasErrorCode, isRefusal, postJson, requireToken }
  from "./api.js";
import { formatError } from "./format.js";

/** @typedef {import("./types").Command} Command */
/** @typedef {import("./types").CommandResult} CommandResult */
/** @typedef {import("./types").UnresolvedOpen} UnresolvedOpen */
/** @typedef {import("./types").Click} Click */

const DOUBLE_CLICK_INTERVAL_MS = 2000;
const EXPIRY_S = 300;
/** After this time and its duration, an equal open is a new command, not a retry. */
const RETRY_WINDOW_S = 3600;
const STORAGE_KEY = "fieldmesh-opens";
const STATES_WITHOUT_EFFECT = ["expired", "refused", "cancelled", "duplicate"];

let clockOffsetUs = 0;
/** @type {Click[]} Those in progress or just answered, newest first. */
let recentClicks = [];

/** @param {number} timeUs The station's time in a response that has just arrived. */
export function recordStationTime(timeUs) {
  clockOffsetUs = timeUs - performance.now() * 1000;
}

/** @returns {UnresolvedOpen[]} The opens that the pump may have stored, or may still store. */
function loadUnresolvedOpens() {
  /** @type {UnresolvedOpen[]} */
  const opens = JSON.parse(sessionStorage.getItem(STORAGE_KEY) || "[]");
  return opens.filter(({ retriesUntilMs }) => Date.now() < retriesUntilMs);
}

/** @param {UnresolvedOpen[]} opens */
function saveUnresolvedOpens(opens) {
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(opens));
}

/** @param {UnresolvedOpen} open */
function forgetOpen(open) {
  saveUnresolvedOpens(loadUnresolvedOpens().filter(({ id }) => id !== open.id));
}

function generateId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * @param {Command} left
 * @param {Command} right
 */
function isEqualCommand(left, right) {
  return left.path === right.path && JSON.stringify(left.request) === JSON.stringify(right.request);
}

/**
 * A command for all valves has no `controllerIds` until the controller table has loaded.
 * @param {Command} left
 * @param {Command} right
 */
function hasCommonValve(left, right) {
  const ids = new Set(left.controllerIds);
  return "all" in left.request || "all" in right.request ||
    right.controllerIds.some((id) => ids.has(id));
}

/** @param {CommandResult} result */
function listMemberErrors({ valves = [] }) {
  return valves.flatMap(({ error }) => (error ? [new ApiError(error)] : []));
}

/**
 * Returns true if the result of a retry shows that its open neither runs nor can run any more.
 * @param {import("./types").MemberResult[]} members
 * @param {import("./types").ValveStatus} status Read before the retry.
 */
function hasOpenEnded(members, status) {
  return members.every(({ controller, command, error }) => {
    const isClosed = status.positions.get(controller) === "closed";
    if (error) return error.code === "version_conflict" ? isClosed : isOutcome(error);
    return !command || (command.duplicate &&
      (isClosed || command.closed_by || STATES_WITHOUT_EFFECT.includes(command.state)));
  });
}

/** @param {{code: string, message: string}} error Of a retry, which a stored id would prevent. */
function isOutcome(error) {
  return isRefusal(new ApiError(error)) && error.code !== "not_connected";
}

/**
 * The expiry is absolute, so that it also counts a delay in the network.
 * @param {UnresolvedOpen} open
 * @param {Click} click
 * @returns {Promise<CommandResult>}
 */
async function postOpen({ path, request, id, versionToken }, click) {
  const getExpiryS = () => Math.floor((click.expiresAtMs - performance.now()) / 1000);
  /** @param {unknown} error A pump whose clock was set back refuses current absolute times. */
  const isPremature = (error) => hasErrorCode(error, "expired") && getExpiryS() > 0;
  /** @param {object} expiry */
  const postUnlessWithdrawn = (expiry) => {
    if (click.isWithdrawn) {
      throw new ApiError({ code: "superseded", message: "a later command has withdrawn it" });
    }
    return postJson(path, { ...request, id, if_version: versionToken, ...expiry });
  };
  try {
    const expires_us = Math.floor(clockOffsetUs + click.expiresAtMs * 1000);
    const result = await postUnlessWithdrawn({ expires_us });
    if (!listMemberErrors(result).some(isPremature)) return result;
  } catch (error) {
    if (!isPremature(error)) throw error;
  }
  return postUnlessWithdrawn({ expiry_s: getExpiryS() });
}

/**
 * @param {UnresolvedOpen} open
 * @param {Click} click
 * @returns {Promise<CommandResult | null>} Null if `open` has ended, so that `click` is a new one.
 */
async function retryOpen(open, click) {
  const status = await fetchValveStatus(click);
  const [controller] = open.controllerIds;
  try {
    const result = await postOpen(open, click);
    /** @type {import("./types").MemberResult[]} */
    const members = result.valves ||
      [{ controller, command: /** @type {import("./types").ValveCommand} */ (result) }];
    if (members.every(({ error }) => !error || isOutcome(error))) forgetOpen(open);
    return hasOpenEnded(members, status) ? null : result;
  } catch (error) {
    if (!hasErrorCode(error, "version_conflict")) throw error;
    forgetOpen(open);
    if ([...status.positions.values()].every((position) => position === "closed")) return null;
    throw error;
  }
}

/**
 * An open keeps its id and its version token until its outcome is known, even across a reload.
 * @param {Click} click
 * @param {number} durationS
 * @returns {Promise<CommandResult>}
 */
async function sendOpen(click, durationS) {
  const earlier = loadUnresolvedOpens().find((open) => isEqualCommand(open, click));
  const retryResult = earlier && await retryOpen(earlier, click).catch((error) => {
    // A refusal of the retry says nothing about the first attempt.
    throw new ApiError({ code: "unconfirmed", message: formatError(error) });
  });
  if (retryResult) return retryResult;

  const { path, request, controllerIds } = click;
  await requireToken(); // The prompt must not age the version token.
  const { versionToken } = await fetchValveStatus(click).catch((error) => {
    throw new ApiError({ code: "not_sent", message: formatError(error) });
  });
  const retriesUntilMs = Date.now() + (RETRY_WINDOW_S + durationS) * 1000;
  const open = { path, request, controllerIds, id: generateId(), versionToken, retriesUntilMs };
  saveUnresolvedOpens([...loadUnresolvedOpens(), open]);
  try {
    const result = await postOpen(open, click);
    if (listMemberErrors(result).every(isRefusal)) forgetOpen(open);
    return result;
  } catch (error) {
    if (isRefusal(error)) forgetOpen(open);
    throw error;
  }
}

/**
 * An open waits for the earlier commands of its valves, and a close or a cancel for nothing. Each
 * of those has a new id: as a duplicate, it would miss an open that another client has sent since.
 * @param {Click} click
 * @param {Click[]} earlierClicks
 * @returns {Promise<CommandResult>}
 */
async function executeClick(click, earlierClicks) {
  const { path, request } = click;
  if (request.action === "open") await Promise.allSettled(earlierClicks.map(({ reply }) => reply));
  else earlierClicks.forEach((earlier) => (earlier.isWithdrawn = true));
  // After another command, an equal open is a new one, not a retry.
  saveUnresolvedOpens(loadUnresolvedOpens()
    .filter((open) => isEqualCommand(open, click) || !hasCommonValve(open, click)));
  return request.action === "open"
    ? sendOpen(click, request.duration_s) : postJson(path, { ...request, id: generateId() });
}

/**
 * A double click on an open has the result of its first click.
 * @param {Command} command
 * @returns {Promise<CommandResult>}
 */
export async function sendValveCommand(command) {
  const nowMs = performance.now();
  recentClicks = recentClicks.filter(({ repeatsUntilMs }) => nowMs <= repeatsUntilMs);
  const earlierClicks = recentClicks.filter((earlier) => hasCommonValve(earlier, command));
  const [last] = earlierClicks;
  if (command.request.action === "open" && last && last.reply && !last.isWithdrawn &&
    isEqualCommand(last, command)) return last.reply;

  /** @type {Click} */
  const click = { ...command, expiresAtMs: nowMs + EXPIRY_S * 1000, repeatsUntilMs: Infinity };
  recentClicks.unshift(click);
  click.reply = executeClick(click, earlierClicks);
  const isSuccess = await click.reply.then(
    (result) => listMemberErrors(result).length === 0, () => false);
  click.repeatsUntilMs = isSuccess ? performance.now() + DOUBLE_CLICK_INTERVAL_MS : 0;
  return click.reply;
}

/**
 * Completes a sentence whose subject is the command that threw `error`.
 * @param {unknown} error
 */
export function describeFailure(error) {
  const outcome = isRefusal(error) ? "was not sent" : "may or may not have been sent";
  return `${outcome}: ${formatError(error)}`;
}
