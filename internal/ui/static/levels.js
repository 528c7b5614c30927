/** The values of detected_level, in the order in which the histogram stacks them. */
export const levels = ["fatal", "critical", "error", "warn", "info", "debug", "trace", "unknown"];

/** Reports whether detected_level is set, but not to one of levels, as a stream label or a pipeline may do. */
export function hasCustomLevel(labels) {
  return labels.detected_level !== undefined && !levels.includes(labels.detected_level.toLowerCase());
}

/** Returns one of levels. A stream label detected_level moves the detected value to detected_level_extracted. */
export function getLevel(labels) {
  const level = (hasCustomLevel(labels) ? labels.detected_level_extracted : labels.detected_level)?.toLowerCase();
  return levels.includes(level) ? level : "unknown";
}
