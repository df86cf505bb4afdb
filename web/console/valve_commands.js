// Valve commands keep the order of their clicks and run at most once, although requests can be
// delayed, overtake each other, and end without a reply.

import { ApiError, hasErrorCode, isRefusal, postJson } from "./api.js";
import { formatError } from "./format.js";

/** @typedef {import("./types").Command} Command */
/** @typedef {import("./types").CommandResult} CommandResult */
/** @typedef {Command & {id: string}} IdentifiedCommand */

const REPEAT_INTERVAL_MS = 2000;
const EXPIRY_S = 300;
/** After this time and its duration, an equal open is a new command, not a retry. */
const RETRY_WINDOW_S = 3600;
const STORAGE_KEY = "fieldmesh-unresolved-opens";
/** Joins the id of a group's command to a controller's id (docs/valves.md, Blocks). */
const MEMBER_ID_SEPARATOR = "\x1f";
/** With these, the station would also refuse an open for the same valves. */
const INVALID_TARGET_CODES =
  ["unknown_block", "unknown_controller", "invalid_destination", "destination_revoked"];

let clockOffsetUs = 0;
let lastCommand = { key: "", id: "", repeatsUntilMs: 0 };
/** @type {Set<Command & {reply: Promise<unknown>}>} */
const pendingStops = new Set();

/** @param {number} timeUs The station's time in a response that has just arrived. */
export function recordStationTime(timeUs) {
  clockOffsetUs = timeUs - performance.now() * 1000;
}

/** @returns {IdentifiedCommand[]} The opens that the pump may have stored, or may still store. */
function loadUnresolvedOpens() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) || "[]");
}

/**
 * @param {IdentifiedCommand} open
 * @param {boolean} isUnresolved
 */
function saveOpenState(open, isUnresolved) {
  const others = loadUnresolvedOpens().filter(({ id }) => id !== open.id);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(isUnresolved ? [...others, open] : others));
}

/** @param {IdentifiedCommand} open */
function findUnresolvedOpen(open) {
  return loadUnresolvedOpens().find(({ id }) => id === open.id);
}

/** @param {IdentifiedCommand} open */
function countAttempts(open) {
  const saved = findUnresolvedOpen(open);
  return saved ? saved.attemptCount || 1 : 0;
}

/**
 * A refusal ends only its own attempt. `open` stays unresolved while another may be stored.
 * @param {IdentifiedCommand} open
 * @param {{isAnswered?: boolean}} changes
 */
function recordRefusal(open, changes = {}) {
  const attemptCount = countAttempts(open) - 1;
  saveOpenState({ ...open, ...findUnresolvedOpen(open), ...changes, attemptCount },
    attemptCount > 0);
}

function generateId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @param {Command} command */
function getCommandKey({ path, request }) {
  return JSON.stringify([path, request]);
}

/**
 * A stop of all valves has no `controllerIds` until the controller table has loaded.
 * @param {Command} open
 * @param {Command} stop
 */
function hasCommonValve(open, stop) {
  const ids = new Set(open.controllerIds);
  return "all" in stop.request || stop.controllerIds.some((id) => ids.has(id));
}

function createSupersededError() {
  return new ApiError({ code: "superseded", message: "a later command has withdrawn it" });
}

/** @param {Command} open */
function isRetryable({ request, isWithdrawn, isAnswered, sentAtMs = 0 }) {
  return request.action === "open" && !isWithdrawn && !isAnswered &&
    Date.now() - sentAtMs < (RETRY_WINDOW_S + request.duration_s) * 1000;
}

/** @param {CommandResult} result */
function listMemberErrors({ valves = [] }) {
  return valves.flatMap(({ error }) => (error ? [new ApiError(error)] : []));
}

/**
 * The expiry is absolute, so that it also counts a delay in the network.
 * @param {IdentifiedCommand} open
 * @returns {Promise<CommandResult>}
 */
async function postOpen(open) {
  const deadlineMs = performance.now() + EXPIRY_S * 1000;
  const expires_us = Math.floor(clockOffsetUs + deadlineMs * 1000);
  const body = { ...open.request, id: open.id };
  await Promise.allSettled(
    [...pendingStops].filter((stop) => hasCommonValve(open, stop)).map(({ reply }) => reply));
  const getExpiryS = () => Math.floor((deadlineMs - performance.now()) / 1000);
  /** @param {unknown} error A pump whose clock was set back refuses current absolute times. */
  const isPremature = (error) => hasErrorCode(error, "expired") && getExpiryS() > 0;
  /** @param {object} expiry */
  const postUnlessWithdrawn = (expiry) => {
    const saved = findUnresolvedOpen(open);
    if (saved && saved.isWithdrawn) throw createSupersededError();
    return postJson(open.path, { ...body, ...expiry });
  };
  try {
    const result = await postUnlessWithdrawn({ expires_us });
    if (!listMemberErrors(result).some(isPremature)) return result;
  } catch (error) {
    if (!isPremature(error)) throw error;
  }
  return postUnlessWithdrawn({ expiry_s: getExpiryS() });
}

/**
 * @param {IdentifiedCommand} open
 * @param {boolean} isRetry
 */
async function sendOpen(open, isRetry) {
  saveOpenState({ ...open, sentAtMs: Date.now(), attemptCount: countAttempts(open) + 1 }, true);
  try {
    const result = await postOpen(open);
    const errors = listMemberErrors(result);
    if (errors.length === 0) {
      saveOpenState(open, false);
    } else if (errors.every(isRefusal)) {
      // The pump answers a stored id as a duplicate, so its own refusal is an outcome.
      recordRefusal(open, { isAnswered: errors.every(({ code }) => code !== "not_connected") });
    }
    return result;
  } catch (error) {
    if (hasErrorCode(error, "id_conflict")) {
      saveOpenState(open, false);
      throw createSupersededError();
    }
    if (!isRefusal(error)) throw error;
    const isOnlyAttempt = countAttempts(open) === 1;
    recordRefusal(open);
    if (isOnlyAttempt || !isRetry) throw error;
    throw new ApiError({ code: "unconfirmed", message: formatError(error) });
  }
}

/**
 * Sends the action of `stop` under the id of `open`. The pump stores one command for an id, so
 * afterwards `open` is either stored already or never will be.
 * @param {IdentifiedCommand} open
 * @param {Command} stop
 * @returns {Promise<boolean>} True if the pump has stored `open` for some valve.
 */
async function reserveOpenId(open, stop) {
  const isMember = "block" in open.request && !("block" in stop.request || "all" in stop.request);
  const { action } = stop.request;
  const block = "block" in open.request && !isMember ? open.request.block : undefined;
  const id = isMember ? `${open.id}${MEMBER_ID_SEPARATOR}${stop.controllerIds[0]}` : open.id;
  const errors = await postJson(isMember ? stop.path : open.path, { action, block, id })
    .then(listMemberErrors, (error) => [error]);
  const finalCodes = ["id_conflict", ...INVALID_TARGET_CODES];
  const failure = errors.find((error) => !finalCodes.some((code) => hasErrorCode(error, code)));
  if (failure) throw new ApiError({ code: "unconfirmed", message: formatError(failure) });
  if (!isMember) saveOpenState(open, false);
  return errors.some((error) => hasErrorCode(error, "id_conflict"));
}

/**
 * A close or a cancel waits for nothing, and is repeated if an earlier open may have overtaken it.
 * Each has a new id: as a duplicate, it would miss an open that another client has sent since.
 * @param {Command} stop
 * @returns {Promise<CommandResult>}
 */
async function sendStop(stop) {
  const opens = loadUnresolvedOpens().filter((open) => hasCommonValve(open, stop));
  // An equal open after this is a new command, not a retry.
  for (const open of opens) saveOpenState({ ...open, isWithdrawn: true }, true);
  const reply = Promise.all([
    postJson(stop.path, { ...stop.request, id: generateId() }),
    ...opens.map((open) => reserveOpenId(open, stop)),
  ]).then(([result, ...isStored]) => (isStored.includes(true)
    ? postJson(stop.path, { ...stop.request, id: generateId() }) : result));
  const entry = { ...stop, reply };
  pendingStops.add(entry);
  try {
    return await reply;
  } finally {
    pendingStops.delete(entry);
  }
}

/**
 * The pump deduplicates by id. An open keeps its id if it is repeated at once, as by a double
 * click, and until its outcome is known, even across a reload.
 * @param {Command} command
 * @returns {Promise<CommandResult & {isRetry: boolean}>}
 */
export async function sendValveCommand(command) {
  const key = getCommandKey(command);
  const firstAttempt =
    loadUnresolvedOpens().find((open) => isRetryable(open) && getCommandKey(open) === key);
  const isRepeat = key === lastCommand.key && performance.now() <= lastCommand.repeatsUntilMs;
  const isDoubleClick = isRepeat && lastCommand.repeatsUntilMs === Infinity;
  const newId = isRepeat ? lastCommand.id : generateId();
  const id = firstAttempt ? firstAttempt.id : newId;
  const current = { key, id, repeatsUntilMs: Infinity };
  lastCommand = current;
  try {
    const result = await (command.request.action === "open"
      ? sendOpen({ ...command, id }, Boolean(firstAttempt)) : sendStop(command));
    return { ...result, isRetry: Boolean(firstAttempt) && !isDoubleClick };
  } finally {
    current.repeatsUntilMs = performance.now() + REPEAT_INTERVAL_MS;
  }
}

/**
 * Completes a sentence whose subject is the command that threw `error`.
 * @param {unknown} error
 */
export function describeFailure(error) {
  const outcome = isRefusal(error) ? "was not sent" : "may or may not have been sent";
  return `${outcome}: ${formatError(error)}`;
}
