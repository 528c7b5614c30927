package distributor

import (
	"strings"
	"testing"

	"ringlog/internal/memory/memorytest"
)

func TestLineThatDoesNotFitTheMemoryIsRejected(t *testing.T) {
	const nodeLineBytes = memorytest.MinLimitBytes / 64
	c := startCluster(t, 3)
	c.limits.MaxLineBytes = 2 * nodeLineBytes
	sender := c.getMembers()[0]
	sender.mustPush(t, encodeBody(generateLines(1, nodeLineBytes), "web"))
	rejection, err := sender.Push(t.Context(), newRequest(encodeBody([]string{"valid", strings.Repeat("x", nodeLineBytes+1)}, "web")))
	checkNoError(t, err)
	checkEqual(t, 1, rejection.EntryCount)
	if expected := "--memory-limit, the limit (max_line_bytes) is 4194304"; !strings.Contains(rejection.Message, expected) {
		t.Errorf("the cause is %q, expected it to contain %q", rejection.Message, expected)
	}
}
