// Reads and edits the text of a LogQL query. Only the server parses it.

const tokenPattern = /"(?:[^"\\]|\\.)*"|`[^`]*`|#.*|[|!=][=~]|\w+|\S/g;
const escapedCharacters = { a: "\x07", b: "\b", f: "\f", n: "\n", r: "\r", t: "\t", v: "\v" };
const unitMilliseconds = {
  ns: 1e-6,
  us: 1e-3,
  µs: 1e-3,
  ms: 1,
  s: 1000,
  m: 60_000,
  h: 3_600_000,
  d: 86_400_000,
  w: 604_800_000,
  y: 31_536_000_000,
};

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

export function formatLabels(labels) {
  const matchers = Object.entries(labels).map(([name, value]) => formatMatcher(name, value));
  return `{${matchers.join(", ")}}`;
}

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

/** Returns query with name=value in its first selector, in place of other matchers of name. */
export function setMatcher(query, name, value) {
  const tokens = splitTokens(query);
  const [open, close] = ["{", "}"].map((brace) => tokens.findIndex((token) => token.text === brace));
  if (open < 0 || close < open) return `{${formatMatcher(name, value)}}`;
  const matchers = [];
  // Each matcher has four tokens: name, operator, value and comma.
  for (let index = open + 1; index + 2 < close; index += 4) {
    if (tokens[index].text !== name) matchers.push(query.slice(tokens[index].start, tokens[index + 2].end));
  }
  matchers.push(formatMatcher(name, value));
  return query.slice(0, tokens[open].end) + matchers.join(", ") + query.slice(tokens[close].start);
}

/** Returns the tokens of a log query, without the parentheses that close it. */
function splitPipeline(query) {
  const tokens = splitTokens(query);
  return tokens.slice(0, tokens.length - tokens.findIndex((token) => token.text !== "("));
}

/** Returns a log query with text at the end of its pipeline, inside any parentheses and before any comment. */
function extendPipeline(query, text) {
  const { end } = splitPipeline(query).at(-1);
  return `${query.slice(0, end)} ${text}${query.slice(end)}`;
}

export const appendStage = (query, stage) => extendPipeline(query, `| ${stage}`);

export const appendLineFilter = (query, operator, text) => extendPipeline(query, `${operator} ${JSON.stringify(text)}`);

/** Returns the value of the filter on detected_level that ends a log query, if there is one, and the query without it. */
export function splitLevelFilter(query) {
  const [previous, pipe, name, operator, value] = splitPipeline(query).slice(-5);
  if (!isString(value) || pipe.text + name.text + operator.text !== "|detected_level=") return { unfiltered: query };
  return { level: unquoteString(value.text), unfiltered: query.slice(0, previous.end) + query.slice(value.end) };
}

export function changesLabels(query) {
  const tokens = splitTokens(query);
  return tokens.some(({ text }, index) => tokens[index - 1]?.text === "|" && /^(drop|keep|label_format)$/i.test(text));
}

/** Returns input if it is empty or meant as LogQL, and otherwise a search for it in all streams. Words ignore case. */
export function convertToLogql(input) {
  const texts = splitTokens(input).map((token) => token.text);
  const startsSelector = (text, index) =>
    text === "{" && (index === 0 || texts[index - 1] === "(") && !texts[index + 1]?.startsWith('"');
  const startsVector = (text, index) => text.toLowerCase() === "vector" && texts[index + 1] === "(";
  const text = input.trim();
  if (text === "" || texts.some(startsSelector) || texts.some(startsVector)) return input;
  const selector = '{service_name=~".+"}';
  if (/^[|!][=~>]\s*["`]/.test(text)) return `${selector} ${text}`;
  return /^[\p{L} ]+$/u.test(text)
    ? appendLineFilter(selector, "|~", `(?i)${text}`)
    : appendLineFilter(selector, "|=", text);
}

export function appendLabelFilter(query, name, value) {
  if (!value.includes("\ufffd")) return appendStage(query, formatMatcher(name, value));
  // The API returns an invalid byte as U+FFFD. Only in a regular expression does that character match the byte.
  const pattern = value.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
  return appendStage(query, `${name}=~${JSON.stringify(pattern)}`);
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

/** Returns the metric query that counts the lines of a log query by grouping, in windows of step milliseconds. */
export function buildVolumeQuery(query, step, grouping) {
  return `sum by (${grouping}) (count_over_time(${appendStage(query, "drop __error__")}\n[${step}ms]))`;
}
