// Numbers and times as text. Times are Unix milliseconds, and are shown in the browser's time zone.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const fullFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 17 });
const byteUnits = ["B", "KiB", "MiB", "GiB", "TiB"];

const needsExponent = (value, low, high) =>
  Number.isFinite(value) && value !== 0 && (Math.abs(value) < low || Math.abs(value) >= high);

/** Returns every digit of value. */
export const formatNumber = (value) =>
  needsExponent(value, 1e-6, 1e21) ? value.toExponential() : fullFormat.format(value);

/** Returns six significant digits of value, or all of its integer part. */
export const formatRoundedNumber = (value) =>
  formatNumber(Math.abs(value) >= 1e5 && Math.abs(value) < 1e21 ? Math.round(value) : Number(value.toPrecision(6)));

export const parseSampleValue = (text) => Number(text.replace("Inf", "Infinity"));

/** The rounded text is not parsed again, since that overflows near the largest number. */
export const formatCompactNumber = (value) =>
  needsExponent(value, 1e-3, 1e15) ? value.toExponential(2).replace(/\.?0*e/, "e") : compactFormat.format(value);

export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), byteUnits.length - 1);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${byteUnits[exponent]}`;
}

/** Returns "YYYY-MM-DD hh:mm:ss.mmm". */
export function formatPreciseTime(time) {
  const offset = new Date(time).getTimezoneOffset() * 60_000;
  return new Date(time - offset).toISOString().slice(0, 23).replace("T", " ");
}

/** Returns "YYYY-MM-DD hh:mm:ss". */
export const formatTime = (time) => formatPreciseTime(time).slice(0, 19);

/** Returns formatTime(time), with the milliseconds unless they are 0. */
export const formatExactTime = (time) => formatPreciseTime(time).replace(/\.000$/, "");

/** Returns a BigInt, because a number cannot hold Unix nanoseconds exactly. */
export const toNanoseconds = (time) => BigInt(time) * 1_000_000n;

export const toMilliseconds = (nanoseconds) => Number(nanoseconds / 1_000_000n);
