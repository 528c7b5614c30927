package compactor

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/storage/merge"
)

func TestMessageFormats(t *testing.T) {
	goldentest.RequireMessage[Task](t, "task.cbor")
	goldentest.RequireMessage[merge.Part](t, "merge_part.cbor")
	goldentest.RequireMessage[merge.Output](t, "merge_output.cbor")
}
