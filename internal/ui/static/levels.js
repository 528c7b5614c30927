/** The values of detected_level, in the order in which the histogram stacks them. */
export const levels = ["fatal", "critical", "error", "warn", "info", "debug", "trace", "unknown"];

/** Returns one of levels. A pipeline or a stream label can remove detected_level, or give it any value. */
export function getLevel(labels) {
  const level = labels.detected_level?.toLowerCase();
  return levels.includes(level) ? level : "unknown";
}
