// The HTTP API of the node that served the page. Paths are relative, so a proxy may add a prefix.

import { toNanoseconds } from "./format.js";

const lokiPrefix = "loki/api/v1/";
/** In milliseconds. It is longer than the server's query timeout, whose error names the cause better. */
const defaultTimeout = 120_000;

/** value is a string or a Uint8Array. */
export function encodeBase64Url(value) {
  const encoded = btoa(String.fromCharCode(...(typeof value === "string" ? new TextEncoder().encode(value) : value)));
  return encoded.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

export function encodeRange(range) {
  return { start: toNanoseconds(range.start), end: toNanoseconds(range.end) };
}

/** Returns the entries of a categorized streams result, in direction. Equal timestamps have the order of the server. */
export function decodeEntries(streams, direction = "backward") {
  // A response is sorted by labels. The server orders streams by their service first, and all in direction.
  const getService = ({ stream }) => stream.service_name ?? "";
  const sorted = streams.toSorted(
    (first, second) => (getService(first) > getService(second)) - (getService(first) < getService(second)),
  );
  const entries = (direction === "backward" ? sorted.reverse() : sorted).flatMap(({ stream, values }) =>
    values.map(([timestamp, line, fields]) => ({
      timestamp: BigInt(timestamp),
      line,
      labels: stream,
      fields: { ...fields.structuredMetadata, ...fields.parsed },
      categorizedFields: fields,
    })),
  );
  const sign = direction === "backward" ? 1 : -1;
  return entries.sort((first, second) => sign * Number(second.timestamp - first.timestamp));
}

/** Sends requests with one tenant and token. Aborting signal cancels all of them. */
export class ApiClient {
  /** Unless it is null, queries accept partial answers, and call it with what each may lack. */
  reportPartialAnswer = null;
  /** Whether any answer has been partial. */
  hasPartialResult = false;

  constructor(tenant, token, signal) {
    this.tenant = tenant;
    this.token = token;
    this.signal = signal;
  }

  /** Returns the headers and the decoded body. Fails unless the whole response arrives within timeout milliseconds. */
  async #sendRequest(path, { timeout = defaultTimeout, ...options } = {}) {
    const headers = { "X-Loki-Response-Encoding-Flags": "categorize-labels" };
    if (this.tenant) headers["X-Scope-OrgID"] = this.tenant;
    if (this.token) headers.Authorization = `Bearer ${this.token}`;
    const timeoutController = new AbortController();
    const timer = setTimeout(() => timeoutController.abort(new Error(`no answer within ${timeout / 1000} s`)), timeout);
    const signal = AbortSignal.any([this.signal, timeoutController.signal]);
    let response;
    let body;
    try {
      response = await fetch(path, { ...options, headers, signal });
      body = await response.text();
    } catch (error) {
      this.signal.throwIfAborted();
      throw new Error(`The request to ${location.host} failed: ${(signal.reason ?? error).message}`);
    } finally {
      clearTimeout(timer);
    }
    if (response.status === 401 && !this.token) {
      throw new Error("A token is required. Enter it in the Token field, or use Sign in if this page has it.");
    }
    const { ok, status } = response;
    if (!ok) {
      // Only format_query reports its error as JSON.
      const cause = body.includes('"status":"invalid-query"') && body.startsWith("{") ? JSON.parse(body).error : body;
      throw Object.assign(new Error(`${cause.trim()} (HTTP ${status})`), { status });
    }
    return { headers: response.headers, body: JSON.parse(body) };
  }

  async #sendQuery(endpoint, parameters) {
    const form = new URLSearchParams(parameters);
    if (this.reportPartialAnswer) form.set("allow_partial", "true");
    const response = await this.#sendRequest(lokiPrefix + endpoint, { method: "POST", body: form });
    for (const warning of response.body.warnings ?? []) {
      this.hasPartialResult = true;
      this.reportPartialAnswer?.(warning);
    }
    return response;
  }

  async fetchJson(path, options) {
    return (await this.#sendRequest(path, options)).body;
  }

  /** Returns the data of query_range with its cursor, which is null unless it is a full page of entries. */
  async fetchRange(parameters) {
    const { headers, body } = await this.#sendQuery("query_range", parameters);
    return { ...body.data, cursor: headers.get("X-Ringlog-Cursor") };
  }

  async fetchBody(endpoint, parameters) {
    return (await this.#sendQuery(endpoint, parameters)).body;
  }

  /** Returns the member "data" of a read endpoint's response. */
  async fetchData(endpoint, parameters) {
    return (await this.fetchBody(endpoint, parameters)).data;
  }

  /** A browser cannot set headers on a WebSocket, so the server accepts them as subprotocols. */
  openTail(parameters) {
    const url = new URL(`${lokiPrefix}tail?${new URLSearchParams(parameters)}`, location.href);
    url.protocol = url.protocol.replace("http", "ws");
    const protocols = ["ringlog.v1", "ringlog.categorize-labels"];
    if (this.tenant) protocols.push(`ringlog.tenant.${encodeBase64Url(this.tenant)}`);
    if (this.token) protocols.push(`ringlog.token.${encodeBase64Url(this.token)}`);
    const socket = new WebSocket(url, protocols);
    this.signal.addEventListener("abort", () => socket.close());
    return socket;
  }
}

/** Reports whether error is the refusal of a query that exceeds the node's limit of memory or of series. */
export const isTooLarge = (error) =>
  /the (result|query) (needs more than|has more than \d+ series)/.test(error.message);

/** Reports whether error is the refusal of a range beyond max_query_length. */
export const isTooLong = (error) => error.message.includes("time range exceeds the limit");

/** Reports whether error is that of a query that could get a partial answer. */
export const hasPartialAnswer = (error) => error.status === 503 && error.message.includes("allow_partial=true");
