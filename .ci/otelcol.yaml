# The OpenTelemetry Collector of the integration tests.
dist:
  name: otelcol
  output_path: otelcol-build
receivers:
  - gomod: github.com/open-telemetry/opentelemetry-collector-contrib/receiver/filelogreceiver v0.165.0
exporters:
  - gomod: go.opentelemetry.io/collector/exporter/otlpexporter v0.165.0
