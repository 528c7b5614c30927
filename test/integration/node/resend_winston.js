// Logs a line and one that exceeds max_line_bytes with winston-loki, and a third after the node has answered with 400.
import winston from "winston";
import LokiTransport from "winston-loki";

const transport = new LokiTransport({
  host: process.argv[2],
  labels: { app: "checkout" },
  headers: { "X-Scope-OrgID": "acme" },
  json: true,
  interval: 0.2,
  gracefulShutdown: false,
});
const logger = winston.createLogger({ transports: [transport] });
logger.info("order 0");
logger.info("x".repeat(1_100_000));
await new Promise(setImmediate);
await transport.flush();
logger.info("order 1");
await new Promise(setImmediate);
// This sends the next batch without the minute of waiting.
await transport.close();
