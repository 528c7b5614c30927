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

/**
 * Returns the label filter for the lines of level. groups holds the labels by which the histogram has counted all lines, and
 * streamValues includes the values of their stream label detected_level.
 */
export function buildLevelFilter(level, groups, streamValues) {
  const formatMatcher = (name, operator, value = "") => `${name}${operator}${JSON.stringify(value)}`;
  // A filter on detected_level also matches the detected value behind a stream label such as ERROR.
  const foreignValues = groups
    .filter((group) => getLevel(group) !== level && !hasCustomLevel(group))
    .map((group) => group.detected_level)
    .filter((value) => value !== undefined && (!levels.includes(value) || streamValues.includes(value)));
  const formatGroup = (group) => {
    const matcher = formatMatcher("detected_level", "=", group.detected_level);
    const formatPair = (value) => `${matcher} and ${formatMatcher("detected_level_extracted", "=", value)}`;
    if (hasCustomLevel(group)) return formatPair(group.detected_level_extracted);
    if (group.detected_level !== level) return matcher;
    const excluded = [...new Set(foreignValues)];
    const exclusions = excluded.map((value) => formatMatcher("detected_level", "!=", value));
    // An exclusion also omits the lines whose stream label is level, and whose detected value is the excluded one.
    const hiddenValues = streamValues.includes(level) ? excluded.filter((value) => levels.includes(value)) : [];
    return [[matcher, ...exclusions].join(" and "), ...hiddenValues.map(formatPair)].join(" or ");
  };
  return [...new Set(groups.filter((group) => getLevel(group) === level).map(formatGroup))].join(" or ");
}
