// Decides when the failure of a valve command no longer needs to be shown.

import { getOutcome } from "./valves.js";

/** @typedef {import("./types").Controller} Controller */

/** An error that vanished at once could not be read. */
const MIN_DISPLAY_TIME_MS = 2000;

export class CommandFailure {
  /**
   * @param {import("./types").ValveRequest} request
   * @param {Controller[]} controllers Those that it addresses, as shown at the click.
   * @param {number} nowUs The time of that table.
   */
  constructor(request, controllers, nowUs) {
    this.request = request;
    this.issuedUs = nowUs;
    this.earlierMessageIds =
      new Map(controllers.map(({ id, valve }) => [id, valve && valve.message_id]));
    /** Empty unless the command has failed. */
    this.message = "";
    /** @type {number[]} */
    this.failedIds = [];
    this.failedAtMs = 0;
  }

  /**
   * @param {string} message
   * @param {number[]} failedIds The valves at which the command may have had no effect. If it is
   *   empty, they are unknown, and the message stays.
   */
  recordError(message, failedIds = [...this.earlierMessageIds.keys()]) {
    Object.assign(this, { message, failedIds, failedAtMs: performance.now() });
  }

  /**
   * Clears the message once each failed valve has done what was requested.
   * @param {(id: number) => Controller | undefined} findController
   */
  clearIfResolved(findController) {
    if (performance.now() - this.failedAtMs < MIN_DISPLAY_TIME_MS) return;
    const { failedIds } = this;
    if (failedIds.length > 0 && failedIds.every((id) => this.isFulfilled(findController(id)))) {
      this.message = "";
    }
  }

  /** @param {Controller | undefined} controller */
  isFulfilled(controller) {
    if (!controller || !controller.valve) return false;
    const { request } = this;
    const { message_id, action, duration_s, state, updated_us } = controller.valve;
    if (updated_us < this.issuedUs) return false;
    if (request.action === "cancel") return state === "cancelled";
    return getOutcome(controller.valve) === "applied" && action === request.action &&
      message_id !== this.earlierMessageIds.get(controller.id) &&
      (request.action !== "open" || duration_s === request.duration_s);
  }
}
