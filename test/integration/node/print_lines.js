// Logs numbered lines of 1 KB to standard output. The arguments are the library (pino or winston) and the line count.
import pino from "pino";
import winston from "winston";

const [library, lineCount] = process.argv.slice(2);
const logger = library === "pino" ? pino() : winston.createLogger({ transports: [new winston.transports.Console()] });
// This line exceeds max_line_bytes.
logger.info("x".repeat(1_100_000));
for (let index = 0; index < Number(lineCount); index++) logger.info(`order ${index} ${"x".repeat(1000)}`);
