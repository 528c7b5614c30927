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

/** Returns the selector of a log query. */
export function findSelector(query) {
  const findToken = (text) => splitTokens(query).find((token) => token.text === text);
  return query.slice(findToken("{").start, findToken("}").end);
}

/** Returns query with name=value in each selector, in place of other matchers of name. */
export function setMatcher(query, name, value) {
  const tokens = splitTokens(query);
  let edited = "";
  let offset = 0;
  let open = -1;
  for (const [close, { text, start }] of tokens.entries()) {
    if (text === "{") open = close;
    if (text !== "}" || open < 0) continue;
    const matchers = [];
    // Each matcher has four tokens: name, operator, value and comma.
    for (let index = open + 1; index + 2 < close; index += 4) {
      if (tokens[index].text !== name) matchers.push(query.slice(tokens[index].start, tokens[index + 2].end));
    }
    edited += query.slice(offset, tokens[open].end) + [...matchers, formatMatcher(name, value)].join(", ");
    [offset, open] = [start, -1];
  }
  return edited === "" ? `{${formatMatcher(name, value)}}` : edited + query.slice(offset);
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

/** After a label name of drop or keep, a filter would be a matcher. Those stages do not change the line, so it precedes them. */
export function appendLineFilter(query, operator, text) {
  const filter = `${operator} ${JSON.stringify(text)}`;
  const tokens = splitPipeline(query);
  const pipeIndex = tokens.findLastIndex((token) => token.text === "|");
  if (pipeIndex < 0 || !/^(drop|keep)$/i.test(tokens[pipeIndex + 1]?.text) || !/^\w+$/.test(tokens.at(-1).text)) {
    return extendPipeline(query, filter);
  }
  const openCount = tokens.findIndex((token) => token.text !== "(");
  const [start, end] = [tokens[openCount].start, tokens[pipeIndex - 1].end];
  return query.slice(0, start) + appendLineFilter(query.slice(start, end), operator, text) + query.slice(end);
}

/** Returns the last filter on the level in a log query, if there is one, and the query without it. */
export function splitLevelFilter(query) {
  const tokens = splitPipeline(query);
  const isLevelToken = (token) => isString(token) || /^(detected_level(_extracted)?|!?=|and|or)$/.test(token.text);
  // After a string, != begins a line filter.
  const startsStage = ({ text }, index) => /^[|!]/.test(text) && (text !== "!=" || isString(tokens[index - 1]));
  for (const [pipeIndex, { text }] of [...tokens.entries()].reverse()) {
    if (text !== "|") continue;
    const endIndex = tokens.findIndex((token, index) => index > pipeIndex && startsStage(token, index));
    const stage = tokens.slice(pipeIndex + 1, endIndex < 0 ? undefined : endIndex);
    if (stage[1]?.text !== "=" || !stage.every(isLevelToken) || !isString(stage.at(-1))) continue;
    const { end } = stage.at(-1);
    return {
      filter: query.slice(stage[0].start, end),
      unfiltered: query.slice(0, tokens[pipeIndex - 1].end) + query.slice(end),
    };
  }
  return { unfiltered: query };
}

/** The label that a search in metadata sets and drops again. */
export const temporaryLabel = "ringlog_search";

/** Returns the name of the first stage that may change the text or the stored labels of a line, other than its colors. */
export function findChangingStage(query) {
  const code = splitTokens(query).map((token) => (isString(token) ? '""' : token.text));
  const stagePattern = /\| (keep|label_format|line_format|unpack|drop(?!( ,)?( __error(_details)?__( ,)?)+ [|)!]))\b/i;
  const temporaryStagePattern = new RegExp(
    `\\| (drop ${temporaryLabel}|label_format ${temporaryLabel} = "") (?!,)`,
    "g",
  );
  return stagePattern.exec(`${code.join(" ")} |`.replace(temporaryStagePattern, ""))?.[1];
}

export const allStreams = '{service_name!=""}';
export const escapeRegex = (text) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");

export const findLongestText = (texts) =>
  texts.reduce((longest, text) => (text.length > longest.length ? text : longest), "");

function appendTextFilter(query, text) {
  return text.toLowerCase() === text.toUpperCase()
    ? appendLineFilter(query, "|=", text)
    : appendLineFilter(query, "|~", `(?i)${escapeRegex(text)}`);
}

/** Returns a search in all streams for text as the page shows it: in any case, and with color codes between its words. */
export function buildTextSearch(text) {
  const word = findLongestText(text.split(/[^\p{L}\p{M}\p{N}]/u));
  if (word === text || word === "") return appendTextFilter(allStreams, text);
  // The first filter leaves few lines to decolorize.
  return appendTextFilter(appendStage(appendTextFilter(allStreams, word), "decolorize"), text);
}

/** Returns input if it is empty or meant as LogQL, and otherwise a search for it. */
export function convertToLogql(input) {
  const code = splitTokens(input).map((token) => (isString(token) ? '""' : token.text));
  const logqlPattern =
    /(^|\( )\{($| \}| [a-z_]\w*( [!=]|$))|(^|[-+*/%^=<>(,] |\b(or|and|unless|bool) )vector \( [^,()]+ \)/i;
  // A selector with a mistake still has a matcher of a string, or is followed by a stage or a range.
  const mistakePattern = /\{ [^{}:]*(=|!=|[=!]~) (""|')|(""|\{ \w+) \} (\||[|!][=~]|\[ \d+[a-z])/;
  const text = input.trim();
  if (text === "" || [logqlPattern, mistakePattern].some((pattern) => pattern.test(code.join(" ")))) return input;
  return /^[|!][=~>]\s*["`]/.test(text) ? `${allStreams} ${text}` : buildTextSearch(text);
}

/** The API returns an invalid byte as U+FFFD. Only in a regular expression does that character match the byte. */
export const formatExactMatcher = (name, value) =>
  value.includes("\ufffd") ? `${name}=~${JSON.stringify(escapeRegex(value))}` : formatMatcher(name, value);

export const appendLabelFilter = (query, name, value) => appendStage(query, formatExactMatcher(name, value));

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
