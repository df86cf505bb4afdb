/** @type {Record<import("./types").KeyState, {label: string, tone: import("./types").Tone}>} */
export const KEY_STATES = {
  current: { label: "Current", tone: "ok" },
  behind: { label: "Old key", tone: "warning" },
  never_seen: { label: "Never seen", tone: "neutral" },
  revoked: { label: "Revoked", tone: "critical" },
};

/** @param {number} count */
export function formatNumber(count) {
  return count.toLocaleString("en");
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {import("./types").Device} device */
export function formatName(device) {
  return device.site || `Device ${device.id}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const minutes = Math.floor(seconds / 60);
  const parts = [`${Math.floor(minutes / 60)} h`, `${minutes % 60} min`, `${seconds % 60} s`];
  return parts.filter((part) => !part.startsWith("0")).join(" ");
}

/**
 * @param {number | null} timeUs
 * @param {number} nowUs The pump's time, because the browser's clock may differ.
 */
export function formatAge(timeUs, nowUs) {
  if (timeUs === null) return "never";
  const seconds = Math.max(0, Math.floor((nowUs - timeUs) / 1e6));
  if (seconds < 60) return `${seconds} s ago`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ago`;
  if (seconds < 86400) return `${Math.floor(seconds / 3600)} h ago`;
  return `${formatCount(Math.floor(seconds / 86400), "day")} ago`;
}

/**
 * Omits the date if it is today's.
 * @param {number} timeUs
 */
export function formatTime(timeUs) {
  const time = new Date(timeUs / 1000);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString() : time.toLocaleString();
}

/** @param {import("./types").Period} period An unknown end is omitted. */
export function formatPeriod({ from_us, to_us }) {
  return [from_us && `from ${formatTime(from_us)}`, to_us && `until ${formatTime(to_us)}`]
    .filter(Boolean).join(" ");
}

/**
 * Returns the payload as text if it is printable UTF-8, and otherwise in hexadecimal.
 * @param {string} payload Hexadecimal.
 */
export function formatPayload(payload) {
  const bytes = Uint8Array.from(payload.match(/../g) || [], (byte) => parseInt(byte, 16));
  const text = new TextDecoder().decode(bytes).replace(/(?!^)\r?\n$/, "");
  // The decoder replaces invalid bytes with U+FFFD.
  return /[\p{Cc}\p{Cn}\p{Co}\p{Bidi_Control}\ufffd]/u.test(text) ? `0x${payload}` : text;
}

/** @param {{value: number, unit: string}} amount */
export function formatValue({ value, unit }) {
  return `${value} ${unit}`.trim();
}

/**
 * Returns the decoded values, or why there are none, or without a codec the payload.
 * @param {import("./types").Reading} reading
 */
export function formatReading({ payload, values, decode_error }) {
  if (decode_error) return `Not decoded: ${decode_error}`;
  if (!values) return formatPayload(payload);
  return Object.entries(values).map(([name, entry]) => `${name} ${formatValue(entry)}`).join(", ");
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
