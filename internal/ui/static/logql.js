// Reads and edits the text of a LogQL query. Only the server parses it.

const tokenPattern = /"(?:[^"\\]|\\.)*"|`[^`]*`|#.*|[|!=][=~]|\w+|\S/g;
const escapedCharacters = { a: "\x07", b: "\b", f: "\f", n: "\n", r: "\r", t: "\t", v: "\v" };
const unitMilliseconds = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000, w: 604_800_000, y: 31_536_000_000 };

function splitTokens(query) {
  const tokens = Array.from(query.matchAll(tokenPattern), (match) => ({
    text: match[0],
    start: match.index,
    end: match.index + match[0].length,
  }));
  return tokens.filter((token) => !token.text.startsWith("#"));
}

const isString = (token) => token !== undefined && /^["`]./s.test(token.text);

function unquoteString(text) {
  const content = text.slice(1, -1);
  if (text.startsWith("`")) return content;
  return content.replace(/\\(x[\da-fA-F]{2}|u[\da-fA-F]{4}|.)/g, (_, sequence) =>
    sequence.length > 1
      ? String.fromCharCode(Number.parseInt(sequence.slice(1), 16))
      : (escapedCharacters[sequence] ?? sequence),
  );
}

const formatMatcher = (name, value) => `${name}=${JSON.stringify(value)}`;

const formatMatchers = (labels) => Object.entries(labels).map(([name, value]) => formatMatcher(name, value));

export const formatLabels = (labels) => `{${formatMatchers(labels).join(", ")}}`;

/** Returns the operands of the line filters |= and |~, as {text, isRegex}. */
export function findLineFilters(query) {
  const tokens = splitTokens(query);
  const filters = [];
  for (const [index, { text: operator }] of tokens.entries()) {
    if (operator !== "|=" && operator !== "|~") continue;
    for (let operand = index + 1; isString(tokens[operand]); operand += 2) {
      filters.push({ text: unquoteString(tokens[operand].text), isRegex: operator === "|~" });
      if (tokens[operand + 1]?.text.toLowerCase() !== "or") break;
    }
  }
  return filters;
}

/** Returns the first selector of query as {start, end, matchers}, or undefined. Each matcher is {name, text}. */
function findSelector(query) {
  const tokens = splitTokens(query);
  const [open, close] = ["{", "}"].map((brace) => tokens.findIndex((token) => token.text === brace));
  if (open < 0 || close < open) return undefined;
  const matchers = [];
  // Each matcher has four tokens: name, operator, value and comma.
  for (let index = open + 1; index + 2 < close; index += 4) {
    matchers.push({ name: tokens[index].text, text: query.slice(tokens[index].start, tokens[index + 2].end) });
  }
  return { start: tokens[open].start, end: tokens[close].end, matchers };
}

/** Returns the matchers of the first selector of query, except those of names, as texts. */
export function listOtherMatchers(query, names) {
  return (findSelector(query)?.matchers ?? []).filter(({ name }) => !names.includes(name)).map(({ text }) => text);
}

/** Returns query with labels in its first selector, in place of other matchers of their names. */
export function setMatchers(query, labels) {
  const { start, end } = findSelector(query) ?? { start: 0, end: query.length };
  const matchers = [...listOtherMatchers(query, Object.keys(labels)), ...formatMatchers(labels)];
  return `${query.slice(0, start)}{${matchers.join(", ")}}${query.slice(end)}`;
}

/** Returns a log query with text at the end of its pipeline, inside any parentheses and before any comment. */
function extendPipeline(query, text) {
  const tokens = splitTokens(query);
  const parenthesisCount = tokens.findIndex((token) => token.text !== "(");
  const { end } = tokens.at(-1 - parenthesisCount);
  return `${query.slice(0, end)} ${text}${query.slice(end)}`;
}

export const appendStage = (query, stage) => extendPipeline(query, `| ${stage}`);

export const appendLineFilter = (query, text) => extendPipeline(query, `|= ${JSON.stringify(text)}`);

export const appendLabelFilter = (query, name, value) => appendStage(query, formatMatcher(name, value));

export function hasStage(query, name) {
  return splitTokens(query).some((token, index, tokens) => token.text === name && tokens[index - 1]?.text === "|");
}

/** Returns input if it is meant as LogQL. Other text becomes a line filter on the streams of previousQuery, or on all. */
export function convertToQuery(input, previousQuery) {
  if (input === "" || /\{\s*(\w|\}|#|$)|\bvector\s*\(/.test(input)) return input;
  const selector = findSelector(previousQuery);
  const [first, ...rest] = splitTokens(input);
  const text = isString(first) && rest.length === 0 ? unquoteString(first.text) : input;
  return appendLineFilter(selector ? previousQuery.slice(selector.start, selector.end) : '{service_name=~".+"}', text);
}

/** Returns the shortest range in brackets in milliseconds, or Infinity if query has none. */
export function findShortestWindow(query) {
  const code = splitTokens(query).map((token) => (isString(token) ? '""' : token.text));
  const windows = Array.from(code.join("").matchAll(/\[(.*?)\]/g), ([, duration]) =>
    Array.from(duration.matchAll(/([\d.]+)([^\d.]+)/g)).reduce(
      (sum, [, count, unit]) => sum + count * unitMilliseconds[unit],
      0,
    ),
  );
  return Math.min(...windows.filter((window) => window > 0));
}

/** Returns the metric query that counts the lines of a log query by level, in windows of step milliseconds. */
export function buildVolumeQuery(query, step) {
  return `sum by (detected_level) (count_over_time(${appendStage(query, "drop __error__")}\n[${step}ms]))`;
}
