package workload

import (
	"fmt"
	"math/rand/v2"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/model"
)

// The incident begins incidentLead before the demo, and again after each demoHistory.
const (
	incidentLead     = 4 * time.Minute
	incidentDuration = 10 * time.Minute
	ordersPerSecond  = 4
	chargeRetryCount = 40
)

const demoStackTrace = "PoolExhausted: no connection within 250 ms\n" +
	"\tat payments.db.Pool.acquire(Pool.java:88)\n\tat payments.Charge.run(Charge.java:41)"

// encodeDemoTraces returns a push with the orders of the second before pushTime. elapsed is the demo's age at that time.
// Each order is a trace through three services: the gateway has its ID in the line, and the others in metadata.
// During the incident, one pod of payments runs a version that retries each charge until the order fails.
func encodeDemoTraces(pushTime time.Time, elapsed time.Duration) []byte {
	sinceIncident := elapsed + incidentLead
	isIncident := sinceIncident >= 0 && sinceIncident%demoHistory < incidentDuration
	var batch client.Batch
	for order := range ordersPerSecond {
		timestamp := pushTime.Add(-time.Second * time.Duration(order+1) / ordersPerSecond)
		traceID, orderID := fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), 100_000+rand.IntN(900_000)
		addLine := func(service, line string, metadata ...string) {
			timestamp = timestamp.Add(time.Duration(1000+rand.IntN(4000)) * time.Microsecond)
			batch.StartStream(fmt.Appendf(nil, `{service_name=%q, namespace="shop", pod="%s-%d"}`, service, service, order%2))
			var pairs model.Labels
			if service != "gateway" {
				pairs = newLabels(append(metadata, "trace_id", traceID)...)
			}
			batch.AddEntry(timestamp.UnixNano(), []byte(line), pairs...)
		}
		addLine("checkout", fmt.Sprintf(`level=info msg="order received" order=%d`, orderID))
		level, status := "info", 201
		if isIncident && order%2 == 1 {
			for attempt := 1; attempt <= chargeRetryCount; attempt++ {
				const format = `level=warn msg="connection pool exhausted, retrying charge" order=%d attempt=%d`
				addLine("payments", fmt.Sprintf(format, orderID, attempt), "version", "2.4.1")
			}
			addLine("payments", fmt.Sprintf(`level=error msg="charge failed" order=%d`, orderID),
				"version", "2.4.1", "exception_stacktrace", demoStackTrace)
			addLine("checkout", fmt.Sprintf(`level=error msg="payment timeout" order=%d`, orderID))
			level, status = "error", 504
		} else {
			addLine("payments", fmt.Sprintf(`level=info msg="charge accepted" order=%d`, orderID), "version", "2.4.0")
		}
		addLine("gateway", fmt.Sprintf(`level=%s method=POST path=/orders status=%d trace_id=%s`, level, status, traceID))
	}
	return batch.Encode()
}
