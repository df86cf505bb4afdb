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

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
