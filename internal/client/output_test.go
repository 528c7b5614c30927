package client

import (
	"strings"
	"testing"
	"time"
)

const (
	streamsResponse = `{"status":"success","data":{"resultType":"streams","result":[{"stream":{"b":"\"","a":"1"},"values":[
		["1000000001","<\u001b[0m\t\u009b\ud83d\ude00\ufffd>",{"structuredMetadata":{"id":"7"},"parsed":{"n":"1"}}],["2000000000",""]]}]}}`
	matrixResponse = `{"data":{"resultType":"matrix","result":[{"metric":{"a":"1"},"values":[[1700000000.5,"2"],[1700000001,"+Inf"]]}]}}`
)

func TestResponsesAreDecodedAndPrinted(t *testing.T) {
	formatTime := func(seconds int64) string { return time.Unix(seconds, 0).Format(textTimeLayout) }
	cases := []struct {
		name, response string
		format         OutputFormat
		isTerminal     bool
		expected       string
	}{
		{"raw", streamsResponse, OutputRaw, false, "<\x1b[0m\t\u009b😀\ufffd>\n\n"},
		{"raw on a terminal", streamsResponse, OutputRaw, true, "<\\u001b[0m\t\\u009b😀\ufffd>\n\n"},
		{"json on a terminal", streamsResponse, OutputJSON, true,
			`{"timestamp":"1970-01-01T00:00:01.000000001Z","labels":{"a":"1","b":"\""},"line":"<\u001b[0m\t\u009b😀` + "\ufffd" +
				`>","structuredMetadata":{"id":"7"},"parsed":{"n":"1"}}` + "\n" +
				`{"timestamp":"1970-01-01T00:00:02Z","labels":{"a":"1","b":"\""},"line":""}` + "\n"},
		{"matrix", matrixResponse, OutputJSON, false,
			`{"timestamp":"2023-11-14T22:13:20.5Z","labels":{"a":"1"},"value":"2"}` + "\n" +
				`{"timestamp":"2023-11-14T22:13:21Z","labels":{"a":"1"},"value":"+Inf"}` + "\n"},
		{"vector", `{"data":{"resultType":"vector","result":[{"metric":{"a":"1"},"value":[5,"0.25"]}]}}`,
			OutputText, false, formatTime(5) + ` {a="1"} 0.25` + "\n"},
		{"times", `{"data":{"resultType":"matrix","result":[{"metric":{},"values":[[5.007,"1"],[5.9809,"2"],[6,"3"]]}]}}`, OutputText, false,
			time.UnixMilli(5007).Format(textTimeLayout) + " {} 1\n" + time.UnixMilli(5980).Format(textTimeLayout) + " {} 2\n" + formatTime(6) + " {} 3\n"},
		{"scalar", `{"data":{"resultType":"scalar","result":[5,"3"]}}`, OutputRaw, false, "3\n"},
		{"csv", `{"data":{"resultType":"streams","result":[{"stream":{"a":"1"},"values":[["1"," =1+2"],["2","'a"],["3","a,\"\n",{}]]}]}}`, OutputCSV, false,
			`timestamp,labels,line,fields
1970-01-01T00:00:00.000000001Z,"{a=""1""}",' =1+2,
1970-01-01T00:00:00.000000002Z,"{a=""1""}",''a,
1970-01-01T00:00:00.000000003Z,"{a=""1""}","a,""
",{}
`},
		{"csv of samples", `{"data":{"resultType":"scalar","result":[5,"-3"]}}`, OutputCSV, true, "timestamp,labels,value\n1970-01-01T00:00:05Z,{},-3\n"},
		{"empty", `{"data":{"resultType":"streams","result":[]}}`, OutputText, false, ""},
	}
	for _, c := range cases {
		result, err := decodeResult([]byte(c.response))
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		var actual strings.Builder
		printer, _ := NewPrinter(&actual, c.format, c.isTerminal)
		if err := printer.PrintResult(result); err != nil || actual.String() != c.expected {
			t.Errorf("%s: error %v\nactual   %q\nexpected %q", c.name, err, actual.String(), c.expected)
		}
	}
}

func TestMalformedResponsesAreErrors(t *testing.T) {
	for _, response := range []string{
		"<html>", streamsResponse[:len(streamsResponse)-20], `{"data":{"resultType":"table"}}`,
		`{"data":{"resultType":"streams","result":[{"stream":{},"values":[["1"]]}]}}`,
		`{"data":{"resultType":"matrix","result":[{"metric":{},"values":[[1,"x"]]}]}}`,
	} {
		if result, err := decodeResult([]byte(response)); err == nil {
			t.Errorf("%s decodes to %+v; expected an error", response, result)
		}
	}
}
