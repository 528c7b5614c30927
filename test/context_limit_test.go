package test

import (
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestContextSpansADayBeyondTheQueryLengthLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	matchTime := baseTime.Add(-25 * time.Hour)
	for line, offsetHours := range map[string]time.Duration{"a": -23, "b": -13, "c": -11, "HIT": 0, "d": 1, "e": 20, "f": 23} {
		cluster.getClient(t, 0, "default").push(newStream(labels{"app": "shop"}, matchTime.Add(offsetHours*time.Hour), line))
	}
	cluster.runAdmin(t, "tenant", "set", "default", "max_query_length=4h").requireExit(0)
	result := cluster.runRinglog(t, "query", `{app="shop"} |= "HIT"`, "-C2", "-oraw", "--direction=forward",
		"--from", matchTime.Add(-time.Hour).Format(time.RFC3339), "--to", matchTime.Add(time.Hour).Format(time.RFC3339))
	requireEqual(t, []string{"b", "c", "HIT", "d", "e"}, strings.Fields(result.requireExit(0).stdout))
}
