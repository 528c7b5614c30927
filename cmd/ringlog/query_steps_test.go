package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ringlog/internal/receipt"
)

func TestDefaultStepsCoverTheWholeRange(t *testing.T) {
	const end = "2027-01-07T12:00:00Z"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		receipt.Issue(writer, request)
		fmt.Fprintf(writer, `{"data":{"resultType":"matrix","result":[{"metric":{"steps":"%s %s %s"},"values":[[1,"1"]]}]}}`,
			request.FormValue("start"), request.FormValue("end"), request.FormValue("step"))
	}))
	t.Cleanup(server.Close)
	for _, test := range []struct {
		arguments, expectedStart, expectedStep string
		skipsLines                             bool
	}{
		{`count_over_time({a="b"}[1m]) --since 24h`, "2027-01-06T12:00:00Z", "60", false},
		{`count_over_time({a="b"}[1h]) --since 24h`, "2027-01-06T12:02:30Z", "345", false},
		{`rate({a="[1s]"}[5m])/rate({a="b"}[7s]) --since 1h`, "2027-01-07T11:00:02Z", "7", false},
		{`vector(1) --since 10s`, "2027-01-07T11:59:50Z", "1", false},
		{`count_over_time({a="b"}[1m]) --since 30d`, "2026-12-08T12:00:00Z", "10368", true},
		{`count_over_time({a="b"}[1m]) --since 1h --step 7m`, "2027-01-07T11:00:00Z", "420", true},
		{`count_over_time({a="b"}[1d]) --since 7d --step 1d --retry-timeout 1w`, "2026-12-31T12:00:00Z", "86400", false},
		{`count_over_time({a="b"}[1d]) --since 1h --step 1.5m`, "2027-01-07T11:00:00Z", "90", false},
	} {
		output, messages, err := runCommandLine(t, "", strings.Fields("query --url "+server.URL+" --to "+end+" "+test.arguments)...)
		expected := fmt.Sprintf(`"%s %s %s"`, test.expectedStart, end, test.expectedStep)
		if err != nil || !strings.Contains(output, expected) || strings.Contains(messages, "are not counted") != test.skipsLines {
			t.Errorf("%s: printed %q and %q, error %v; expected the steps %s", test.arguments, output, messages, err, expected)
		}
	}
}

func TestDefaultStepIsLongerIfTheResultExceedsALimit(t *testing.T) {
	for _, refusal := range []string{
		"the query needs more than 38 MiB of memory", "the result needs more than 38 MiB of memory", "the query has more than 100000 series",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			receipt.Issue(writer, request)
			if request.FormValue("step") == "60" {
				http.Error(writer, refusal, http.StatusBadRequest)
				return
			}
			fmt.Fprint(writer, `{"data":{"resultType":"matrix","result":[{"metric":{"a":"b"},"values":[[1,"1"]]}]}}`)
		}))
		t.Cleanup(server.Close)
		arguments := []string{"query", "--url", server.URL, "--since", "7d", `rate({a="b"}[1m])`}
		output, messages, err := runCommandLine(t, "", arguments...)
		if err != nil || output == "" || !strings.Contains(messages, "step of 40m19s exceeds the window") {
			t.Errorf("printed %q and %q, error %v; expected a result and the notice", output, messages, err)
		}
		if _, _, err := runCommandLine(t, "", append(arguments, "--step", "1m")...); err == nil {
			t.Error("expected an error with --step 1m")
		}
	}
}
