package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

// Only a sketch from the encoder lets the first search of an object process no byte.
func TestFirstSearchOfALargeTenantSkipsItsNewObjects(t *testing.T) {
	t.Parallel()
	limits := writeTemporaryFile(t, "limits.yaml", "limits: {baseline_bytes_per_second: 1GiB}")
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ConfigFile: limits})
	client, attempt := cluster.getClient(t, 0, "large"), 0
	waitUntil(t, "the first search of a service processes no byte", func() bool {
		attempt++
		service := fmt.Sprint("shop-", attempt)
		client.push(newStream(labels{"service_name": service}, baseTime, numberLines(strings.Repeat("order placed ", 100), 5000)...))
		cluster.flush(t)
		data := decodeData[struct {
			Stats struct {
				Summary struct{ TotalBytesProcessed int64 }
			}
		}](client.get("query_range", fmt.Sprintf(`query={service_name=%q} |= "order declined"`, service)).requireStatus(http.StatusOK))
		requireEqual(t, "5000", client.queryValue(fmt.Sprintf(`sum(count_over_time({service_name=%q} |= "placed order" [2h]))`, service), baseTime.Add(time.Hour)))
		return data.Stats.Summary.TotalBytesProcessed == 0
	})
}
