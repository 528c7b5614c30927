// Finds the matches of line filters. Receives {filters, line}, and replies with sorted, disjoint [start, end] pairs.

const maxMatchCount = 200;

/** Returns no expression for RE2 syntax that JavaScript lacks. */
function compileFilter({ text, isRegex }) {
  if (!isRegex) return [new RegExp(text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"), "g")];
  const [prefix, flags] = /^\(\?([ims]+)\)/.exec(text) ?? ["", ""];
  try {
    return [new RegExp(text.slice(prefix.length).replaceAll("(?P<", "(?<"), `g${flags}`)];
  } catch {
    return [];
  }
}

function findMatches(filters, line) {
  const matches = filters
    .flatMap(compileFilter)
    .flatMap((expression) =>
      Array.from(line.matchAll(expression), (match) => [match.index, match.index + match[0].length]),
    )
    // Marking all of a line, as the expression of a pattern would, shows nothing.
    .filter(([start, end]) => start < end && end - start < line.length)
    .sort((first, second) => first[0] - second[0]);
  const merged = [];
  for (const [start, end] of matches) {
    const last = merged.at(-1);
    if (last && start <= last[1]) last[1] = Math.max(last[1], end);
    else merged.push([start, end]);
  }
  return merged.slice(0, maxMatchCount);
}

addEventListener("message", ({ data }) => postMessage(findMatches(data.filters, data.line)));
