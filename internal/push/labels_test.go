package push

import (
	"fmt"
	"strings"
	"testing"

	"ringlog/internal/model"
)

func TestStreamAtTheLabelLimitsIsAcceptedWithItsServiceName(t *testing.T) {
	newLabels := func(count, labelBytes int) pairs {
		labels := pairs{}
		for index := range count {
			name := fmt.Sprint("t", index)
			labels[name] = strings.Repeat("x", labelBytes-len(name))
		}
		return labels
	}
	for _, labels := range []pairs{newLabels(MaxLabelCount, 8), newLabels(MaxStreamLabelBytes/MaxLabelValueBytes, MaxLabelValueBytes)} {
		stream := inputStream{labels, []inputEntry{{Timestamp: testTime, Line: "a"}}}
		expected := mustDecode(t, newProtobufRequest(stream))
		labels[model.ServiceNameLabel] = unknownServiceName
		checkEqual(t, expected, mustDecode(t, newProtobufRequest(stream)))
		checkEqual(t, expected, mustDecode(t, newJSONRequest(stream)))

		labels["z"] = "excess"
		_, rejection, err := decodeEntries(newProtobufRequest(stream))
		checkEqual(t, []any{nil, 1}, []any{err, rejection.EntryCount})
	}
}
