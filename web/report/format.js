/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en");
}

/** @param {number} seconds */
export function formatSeconds(seconds) {
  return `${seconds.toFixed(seconds < 1 ? 3 : 2)} s`;
}

/** @param {IdSummary} ids */
export function formatIds({ count, first }) {
  const omittedCount = count - first.length;
  return first.join(", ") + (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
}

/** @param {ReportRotation} rotation */
export function describeRotation({ trigger, at_s, revoked, via }) {
  return [`${at_s} s: ${trigger}`, formatIds(revoked), via.count > 0 && `via ${formatIds(via)}`]
    .filter(Boolean).join(" ");
}
