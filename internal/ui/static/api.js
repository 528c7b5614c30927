// The HTTP API of the node that served the page. Paths are relative, so a proxy may add a prefix.

import { toNanoseconds } from "./format.js";

const lokiPrefix = "loki/api/v1/";
const tenantHeader = "X-Scope-OrgID";

function encodeBase64Url(text) {
  const encoded = btoa(String.fromCharCode(...new TextEncoder().encode(text)));
  return encoded.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

export function encodeRange(range) {
  return { start: toNanoseconds(range.start), end: toNanoseconds(range.end) };
}

/** Returns the entries of a categorized streams result, stream by stream. */
export function listEntries(streams) {
  return streams.flatMap(({ stream, values }) =>
    values.map(([timestamp, line, fields]) => ({
      timestamp: BigInt(timestamp),
      line,
      labels: stream,
      fields: { ...fields.structuredMetadata, ...fields.parsed },
    })),
  );
}

/** Sorts entries by time, "forward" or "backward". Equal timestamps keep their order. */
export function sortEntries(entries, direction) {
  const sign = direction === "forward" ? 1 : -1;
  return entries.sort((first, second) => sign * Number(first.timestamp - second.timestamp));
}

export const decodeEntries = (streams, direction) => sortEntries(listEntries(streams), direction);

/** Sends requests with one tenant and token. Aborting signal cancels all of them. reportTenant gets the tenant of each response. */
export class ApiClient {
  constructor(tenant, token, signal, reportTenant) {
    this.tenant = tenant;
    this.token = token;
    this.signal = signal;
    this.reportTenant = reportTenant;
  }

  /** Returns a client whose requests signal cancels too. */
  withSignal(signal) {
    return new ApiClient(this.tenant, this.token, AbortSignal.any([this.signal, signal]), this.reportTenant);
  }

  async fetchJson(path, options = {}) {
    const headers = { "X-Loki-Response-Encoding-Flags": "categorize-labels" };
    if (this.tenant) headers[tenantHeader] = this.tenant;
    if (this.token) headers.Authorization = `Bearer ${this.token}`;
    const response = await fetch(path, { ...options, headers, signal: this.signal }).catch((error) => {
      this.signal.throwIfAborted();
      throw new Error(`The request to ${location.host} failed: ${error.message}`);
    });
    if (response.headers.has(tenantHeader)) this.reportTenant(response.headers.get(tenantHeader));
    if (response.status === 401 && !this.token) throw new Error("A token is required. Enter it in the Token field.");
    if (!response.ok) throw new Error(`${(await response.text()).trim()} (HTTP ${response.status})`);
    return response.json();
  }

  /** Returns the member "data" of a read endpoint's response. */
  async fetchData(endpoint, parameters) {
    const options = { method: "POST", body: new URLSearchParams(parameters) };
    return (await this.fetchJson(lokiPrefix + endpoint, options)).data;
  }

  /** A browser cannot set headers on a WebSocket, so the server accepts them as subprotocols. */
  openTail(parameters) {
    const url = new URL(`${lokiPrefix}tail?${new URLSearchParams(parameters)}`, location.href);
    url.protocol = url.protocol.replace("http", "ws");
    const protocols = ["ringlog.v1", "ringlog.categorize-labels"];
    if (this.tenant) protocols.push(`ringlog.tenant.${encodeBase64Url(this.tenant)}`);
    if (this.token) protocols.push(`ringlog.token.${encodeBase64Url(this.token)}`);
    return new WebSocket(url, protocols);
  }
}
