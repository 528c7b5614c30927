package plan

import (
	"testing"

	"ringlog/internal/goldentest"
)

// The packages of the procedures pin their parameters and results.
func TestPartitionTaskEncodings(t *testing.T) {
	goldentest.RequireMessage[partitionRequest[int]](t, "partition-task.request")
	goldentest.RequireMessage[partitionReply[int]](t, "partition-task.reply")
}
