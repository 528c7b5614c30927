package migration

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/client"
)

func TestExportOfAnUnfinalizedClusterHasTheVersionOfThePreviousRelease(t *testing.T) {
	for response, expectedVersion := range map[string]int{
		`{"tenant":"a"}`: 1, `{"tenant":"a","cluster_version":1}`: 1, `{"tenant":"a","cluster_version":2}`: 2, `{"limits":{}}`: 2, "<html>": 2,
	} {
		var output strings.Builder
		_, err := Export{
			Server: newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, response) })),
			Query:  client.Query{Expression: `{app="a"}`},
		}.WriteStream(t.Context(), &output)
		requireError(t, err, "")
		if !strings.Contains(output.String(), fmt.Sprintf(`"version":%d,`, expectedVersion)) {
			t.Errorf("response %s: expected version %d, actual the export %s", response, expectedVersion, &output)
		}
	}
}
