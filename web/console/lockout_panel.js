// The whole farm's lockout answer, the devices that it waits for, and the revoked devices.

import { getElement } from "../shared/elements.js";
import { fetchLockout } from "./api.js";
import { DeviceList } from "./device_list.js";
import { addItemClickListener, setText, setTextById } from "./dom.js";
import { formatAge, formatCount, formatError, formatName, formatNumber } from "./format.js";

/** @typedef {import("./types").Lockout} Lockout */
/** @typedef {import("./types").UnconfirmedDevice} UnconfirmedDevice */
/** @typedef {import("./types").Device & {detail: string, isSelectable: boolean}} Straggler */

/** A final answer asks every other pump over the radio, so a large farm repeats it less often. */
const FINAL_ANSWER_INTERVAL_PER_PUMP_MS = 2000;

/** @type {Record<UnconfirmedDevice["reason"], string>} */
const REASON_LABELS = {
  never_seen: "never seen",
  other_state: "other key",
  unreported: "no summary",
  counting: "counting",
  unreachable: "unreachable",
  restored: "may lack an order",
};

/** @param {Lockout} lockout */
function renderVerdict({ complete, answer, reason, revoked, replaced_not_revoked }) {
  const hasThief = revoked.length + replaced_not_revoked.length > 0;
  const incompleteTone = replaced_not_revoked.length > 0 ? "critical" : "warning";
  setTextById("rotation-question", hasThief ? "Is the thief locked out yet?" : "Network key");
  setTextById("verdict", answer, complete ? "ok" : incompleteTone);
  setTextById("verdict-reason", reason);
}

/** @param {Lockout} lockout */
function renderProgress(lockout) {
  const { epoch, controller_count, confirmed_count, pump_count, spare_count } = lockout;
  // Rounded down, so that one straggler among thousands does not show as 100%.
  const percent = Math.floor((100 * confirmed_count) / Math.max(controller_count, 1));
  getElement("progress", HTMLProgressElement).value = percent / 100;
  setTextById("progress-percent", `${percent}%`);
  const counts = [
    `${formatNumber(confirmed_count)} of ${formatCount(controller_count, "controller")} ` +
      `confirmed epoch ${epoch}`,
    `${pump_count - lockout.unconfirmed_pumps.length} of ${formatCount(pump_count, "pump")}`,
  ];
  if (spare_count > 0) counts.push(`${formatCount(spare_count, "unused spare")} not counted`);
  setTextById("progress-counts", counts.join(" · "));
}

/**
 * Only the controllers of this pump can be selected.
 * @param {Lockout} lockout
 * @param {import("./types").ControllerTable} table
 * @returns {Straggler[]} The pumps first.
 */
function listStragglers({ unconfirmed_pumps, unconfirmed_controllers, time_us }, table) {
  const ownIds = new Set(table.controllers.map(({ id }) => id));
  /** @param {UnconfirmedDevice} device */
  const describeDevice = ({ reason, last_seen_us, out_of_service }) => {
    if (out_of_service) return "out of service";
    if (last_seen_us === null) return REASON_LABELS[reason];
    return `${reason === "unreported" ? "pump seen" : "seen"} ${formatAge(last_seen_us, time_us)}`;
  };
  const pumps = unconfirmed_pumps.map((pump) =>
    ({ ...pump, detail: `pump, ${describeDevice(pump)}`, isSelectable: false }));
  return pumps.concat(unconfirmed_controllers.map((controller) => {
    const isSelectable = ownIds.has(controller.id);
    const prefix = isSelectable || !controller.pump ? "" : `of pump ${controller.pump}, `;
    return { ...controller, detail: prefix + describeDevice(controller), isSelectable };
  }));
}

export class LockoutPanel {
  /** @param {(id: number) => void} onSelect */
  constructor(onSelect) {
    this.isFetching = false;
    /** @type {{epoch: number, expiresAt: number} | undefined} */
    this.finalAnswer = undefined;
    /** Counts the calls of clearVerdict(), each of which outdates a request in progress. */
    this.clearCount = 0;
    /** @type {DeviceList<Straggler>} */
    this.stragglers = new DeviceList("stragglers", ([name, detail], straggler) => {
      setText(name, formatName(straggler));
      name.toggleAttribute("disabled", !straggler.isSelectable);
      setText(detail, straggler.detail);
    });
    this.revoked = new DeviceList("revoked", ([name, id], device) => {
      setText(name, formatName(device));
      setText(id, `id ${device.id}`);
    });
    addItemClickListener("stragglers", (id) => {
      const { devices } = this.stragglers;
      if (devices.some((device) => device.id === id && device.isSelectable)) onSelect(id);
    });
  }

  /** @param {import("./types").ControllerTable} table */
  async refreshAnswer(table) {
    if (this.finalAnswer && this.finalAnswer.epoch !== table.epoch) {
      this.clearVerdict("A new order has arrived.");
    }
    if (this.isFetching || (this.finalAnswer && Date.now() < this.finalAnswer.expiresAt)) return;
    this.isFetching = true;
    const { clearCount } = this;
    const lockout = await fetchLockout().catch(formatError);
    this.isFetching = false;
    if (clearCount !== this.clearCount) return;
    if (typeof lockout === "string") {
      this.clearVerdict(`No answer: ${lockout}.`);
      return;
    }
    const expiresAt = Date.now() + (lockout.pump_count - 1) * FINAL_ANSWER_INTERVAL_PER_PUMP_MS;
    this.finalAnswer = lockout.final ? { epoch: lockout.epoch, expiresAt } : undefined;
    this.setLockout(lockout, table);
  }

  /**
   * @param {Lockout} lockout
   * @param {import("./types").ControllerTable} table
   */
  setLockout(lockout, table) {
    const { controller_count, confirmed_count, unconfirmed_pumps, revoked } = lockout;
    const waitingCount = unconfirmed_pumps.length + controller_count - confirmed_count;
    const stragglers = listStragglers(lockout, table);
    getElement("rotation", HTMLElement).classList.remove("stale");
    renderVerdict(lockout);
    renderProgress(lockout);
    const heading = lockout.final && waitingCount > 0 ? "Silent" : "Waiting for";
    setTextById("stragglers-heading", `${heading} (${formatNumber(waitingCount)})`);
    this.stragglers.setDevices(stragglers, stragglers.length < waitingCount
      ? `Only the first ${formatNumber(stragglers.length)} devices are searched.`
      : "");
    setTextById("revoked-heading", `Revoked (${formatNumber(revoked.length)})`);
    this.revoked.setDevices(revoked,
      "A stolen device is not locked out until this pump has the order that revokes it.");
  }

  /** @param {string} reason */
  clearVerdict(reason) {
    this.finalAnswer = undefined;
    this.clearCount += 1;
    getElement("rotation", HTMLElement).classList.add("stale");
    setTextById("verdict", "Unknown", "neutral");
    setTextById("verdict-reason", reason);
  }
}
