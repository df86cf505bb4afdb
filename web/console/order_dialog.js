import { getElement } from "../shared/elements.js";
import { fetchLockout, hasErrorCode, isRefusal, submitOrder } from "./api.js";
import { addClickListener, addSubmitListener, setTextById } from "./dom.js";
import { formatCount, formatError, formatNumber } from "./format.js";

const MAX_ORDER_BYTES = 128 * 1024;
const MAX_NAMED_DEVICE_COUNT = 20;

const dialog = getElement("order-dialog", HTMLDialogElement);
const orderInput = getElement("order-text", HTMLTextAreaElement);
const fileInput = getElement("order-file", HTMLInputElement);
const submitButton = getElement("submit-order", HTMLButtonElement);

/**
 * @param {string} text
 * @param {import("./types").Tone} [tone]
 */
function showResult(text, tone) {
  setTextById("order-result", text, tone);
}

/**
 * A result belongs to the order in the dialog, so that cannot change while it is handed over.
 * @param {boolean} isSubmitting
 */
function lockInputs(isSubmitting) {
  orderInput.readOnly = fileInput.disabled = submitButton.disabled = isSubmitting;
}

async function readOrderFile() {
  const [file] = fileInput.files || [];
  if (!file) return;
  orderInput.value = "";
  if (file.size > MAX_ORDER_BYTES) {
    showResult(`${file.name} is too large to be an order.`, "critical");
    return;
  }
  showResult("");
  orderInput.value = await file.text();
}

/** @param {number[]} ids */
async function describeRevocations(ids) {
  if (ids.length === 0) return "It revokes no further device.";
  // The order is accepted even if the names are unavailable.
  const { revoked } = await fetchLockout().catch(() => ({ revoked: [] }));
  const sites = new Map([...revoked].map(({ id, site }) => [id, site]));
  const names = ids.slice(0, MAX_NAMED_DEVICE_COUNT)
    .map((id) => (sites.get(id) ? `${sites.get(id)} (id ${id})` : `device ${id}`));
  if (names.length < ids.length) names.push(`and ${formatNumber(ids.length - names.length)} more`);
  return `It revokes ${names.join(", ")}.`;
}

/** @param {unknown} error */
function describeFailure(error) {
  if (hasErrorCode(error, "not_replicated")) return `Not passed on: ${formatError(error)}.`;
  if (hasErrorCode(error, "storage_failure")) return `Not stored: ${formatError(error)}.`;
  if (hasErrorCode(error, "moves_superseded")) return `Partly applied: ${formatError(error)}.`;
  return isRefusal(error)
    ? `Refused: ${formatError(error)}. Nothing was stored.`
    : `No confirmation: ${formatError(error)}. It is safe to hand it over again.`;
}

async function handleSubmit() {
  showResult("Waiting for other nodes to store the order…", "neutral");
  lockInputs(true);
  try {
    const result = await submitOrder(orderInput.value);
    if (result.outcome === "applied") {
      showResult(`Accepted, and stored by ${formatCount(result.stored_by.length, "other node")}. ` +
        `${await describeRevocations(result.newly_revoked)} ` +
        `The mesh is moving to epoch ${result.epoch}.`, "ok");
    } else {
      showResult("This pump and its neighbours already have that order, so nothing changed. " +
        `To force a new key, sign “fieldmesh rotate --count ${result.rotation_count + 1}”.`,
      "warning");
    }
  } catch (error) {
    showResult(describeFailure(error), "critical");
  }
  if (!dialog.open) dialog.showModal(); // The user closed it before the result arrived.
  lockInputs(false);
  submitButton.focus();
}

/** @param {() => void} onSubmitted */
export function initializeOrderDialog(onSubmitted) {
  addClickListener("show-order-dialog", () => {
    if (!submitButton.disabled) {
      getElement("order-form", HTMLFormElement).reset();
      showResult("");
    }
    dialog.showModal();
  });
  addClickListener("close-order-dialog", () => dialog.close());
  addSubmitListener("order-form", () => handleSubmit().then(onSubmitted));
  orderInput.addEventListener("input", () => {
    fileInput.value = "";
    showResult("");
  });
  fileInput.addEventListener("change", readOrderFile);
}
