import { getElement } from "../shared/elements.js";
import { isRefusal, submitOrder } from "./api.js";
import { addClickListener, addSubmitListener, setTextById } from "./dom.js";
import { formatError } from "./format.js";

const MAX_ORDER_BYTES = 128 * 1024;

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

async function handleSubmit() {
  showResult("");
  submitButton.disabled = true;
  try {
    const result = await submitOrder(orderInput.value);
    if (result.outcome === "applied") {
      showResult(`Accepted. The mesh is moving to epoch ${result.epoch}.`, "ok");
    } else {
      showResult("This pump already covers that order, so nothing changed. To force a new key, " +
        `sign “fieldmesh rotate --count ${result.rotation_count + 1}”.`, "warning");
    }
  } catch (error) {
    showResult(isRefusal(error)
      ? `Refused: ${formatError(error)}. Nothing changed.`
      : `No confirmation: ${formatError(error)}. It is safe to hand it over again.`, "critical");
  }
  if (!dialog.open) dialog.showModal(); // The user closed it before the result arrived.
  submitButton.disabled = false;
  submitButton.focus();
}

/** @param {() => void} onSubmitted */
export function initializeOrderDialog(onSubmitted) {
  addClickListener("show-order-dialog", () => {
    getElement("order-form", HTMLFormElement).reset();
    showResult("");
    dialog.showModal();
  });
  addClickListener("close-order-dialog", () => dialog.close());
  addSubmitListener("order-form", () => handleSubmit().then(onSubmitted));
  fileInput.addEventListener("change", readOrderFile);
}
