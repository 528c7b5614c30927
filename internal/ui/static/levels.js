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

/** Returns the label filter for the lines of level. groups holds the labels by which the histogram has counted all lines. */
export function buildLevelFilter(level, groups) {
  const formatMatcher = (name, operator, value = "") => `${name}${operator}${JSON.stringify(value)}`;
  // A filter on detected_level also matches the detected value behind a stream label such as ERROR.
  const foreignValues = groups
    .filter((group) => getLevel(group) !== level && !hasCustomLevel(group))
    .map((group) => group.detected_level)
    .filter((value) => value !== undefined && !levels.includes(value));
  const formatGroup = (group) => {
    const matchers = [formatMatcher("detected_level", "=", group.detected_level)];
    if (hasCustomLevel(group))
      matchers.push(formatMatcher("detected_level_extracted", "=", group.detected_level_extracted));
    else if (group.detected_level === level) {
      matchers.push(...[...new Set(foreignValues)].map((value) => formatMatcher("detected_level", "!=", value)));
    }
    return matchers.join(" and ");
  };
  return [...new Set(groups.filter((group) => getLevel(group) === level).map(formatGroup))].join(" or ");
}
