// Logs each argument after the node's URL with pino-loki.
import pino from "pino";

const [host, ...messages] = process.argv.slice(2);
const batching = { interval: 1, maxBufferSize: 0 };
const options = { host, labels: { app: "checkout" }, headers: { "X-Scope-OrgID": "acme" }, batching };
const transport = pino.transport({ target: "pino-loki", options });
const logger = pino({ base: undefined }, transport);
for (const message of messages) logger.warn(message);
// The last batch is sent when the transport ends, which must happen before the process exits.
transport.on("ready", () => transport.end());
