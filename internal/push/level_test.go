package push

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestDetectLineLevel(t *testing.T) {
	for line, expected := range map[string]string{
		`{"msg":"an error was retried","level":"WARNING"}`:                "warn",
		` { "msg": "error", "Severity_Text" : "inf" }`:                    "info",
		`{"msg":"error","log.level":"dbg"}`:                               "debug",
		`{"msg":"error","log":{"LVL":"fatal"}}`:                           "fatal",
		`{"msg":"error","user":{"level":"info"},"level":"warn"}`:          "warn",
		`{"msg":"error","a":{"b":{"level":"info"}}}`:                      "error",
		`{"msg":"error {{ \"level\":\"info\" \\","level":"critical"}`:     "critical",
		`{"msg":"error","sublevel":"info","level":31}`:                    "error",
		`{"msg":"error` + strings.Repeat(" x", 5000) + `","level":"trc"}`: "trace",
		`msg="error level=info" level=debug`:                              "debug",
		`err=nil severity="Information"`:                                  "info",
		`error sublevel=info`:                                             "error",
		`12:00:01 WARN cache error`:                                       "warn",
		`trace_id=1 errors=0 terror critic informational`:                 "unknown",
		`ERR`: "error",
		``:    "unknown",
	} {
		if actual := detectLevel(line, 0).level.String(); actual != expected {
			t.Errorf("line %.100s: expected %s, actual %s", line, expected, actual)
		}
	}
}

func TestLevelsOfRealFormats(t *testing.T) {
	for expected, lines := range map[string][]string{
		"unknown": {
			`{"msg":"saved","error":null}`, `{"path":"/search?q=error","status":200}`, `bucket le=+Inf`, `loss=INF`,
			`{"error.code":0, "last error" : null,"x-debug-id":1}`, `{'error': None}`, `{"msg":"got {\"error\":null}"}`,
			`"GET /api/v1/info HTTP/1.1" 200 "https://example.info/a?levels=x,error"`, `rotated C:\logs\error.log`, `msg=saved err=nil`,
			`GET /ERROR 200`, `it is fine to ignore this alert or notice`, `[config] loaded`, `battery level=50`, `{"priority":1,"level":3}`,
			`BUILD SUCCESS`, `<999>text`, `3,4,5,6`, `E`, "\x1b", "a\\",
		},
		"trace": {`FINEST: entering`, `{"level":10}`, `[10:00:00 VRB] started`},
		"debug": {`FINE: no error`, `CONFIG: loaded`, `dbug: Program[0]`, `03-17 16:13:38.811  1702  2395 D WindowManager: error`},
		"info": {
			`{"level":30,"msg":"saved","error":null}`, `2027-01-07T10:00:00.1Z stdout F {"error":null,"level":"info"}`,
			`host app[1]: {"msg":"no error","level":"info"}`, `{"MESSAGE":"no error","PRIORITY":"6"}`, `{"level":20,"levelname":"INFO"}`,
			`{"log":"{\"msg\":\"no error\",\"level\":30}\n","stream":"stdout"}`, `[Sun Dec 04 2005] [core:notice] error page set`,
			`<30>1 2027-01-07T10:00:00Z host app - - - no error`, `host daemon.notice netifd: no error`, `10:00AM INF no error`,
			`[10:00:00] [main/INFO]: no error`, `[7] LOG:  no error`, `0 [Note] no error`, `I0107 10:00:00.000000 1 a.go:4] no error`,
			"msg=error \x1b[2mlevel\x1b[0m=\x1b[32mnotice\x1b[0m", `level=30 msg=error`,
		},
		"warn": {"\x1b[33mWARN\x1b[0m retrying after error", `{"@mt":"error","@l":"Warning"}`, `{"levelno":30}`, `4,339,5140900,-;error`},
		"error": {
			"\x1b[31mERROR\x1b[0m disk offline", "10:00\x1b[1;31m\x1b(BERROR", `{"log":"10:00:00\tERROR\tsync failed\n","stream":"stderr"}`,
			`{"msg":"\u001b[31mERROR\u001b[0m"}`, `app: #033[31mERROR#033[0m`, `app:#011ERROR`, `SEVERE: cannot read card information`,
			`E0107 10:00:00.000000 1 sync.go:40] list failed`, `2027-01-07T10:00:00Z stderr F E0107 10:00:00.000000 1 a.go:4] x`,
			`{"log":"E0107 10:00:00.000000 1 a.go:4] x\n"}`, `{"level":50,"msg":"disk offline"}`, `loss=inf step failed with error`,
			`PRIORITY=3`, `<3>[    1.5] ata1: reset failed`, `fail: Program[0]`, `ERRO[0000] x`, `GET /info returned an error`,
			`/src/a.c:10:error: x`, `{"version":"1.1","short_message":"x","level":3}`,
			`{"_request":"` + strings.Repeat("x", 300) + `","short_message":"x","level":3}`, `{"job":{"level":"debug"},"level":50}`,
			`{"level":50,"input":{"short_message":"x"}}`,
		},
		"critical": {`{"PRIORITY":"1"}`, `kern  :alert : [    1.5] x`, `[crit] 7#7: x`},
		"fatal":    {`2027/01/07 10:00:00 [emerg] 7#7: bind() failed`, `panic: runtime error`, `{"level":60}`, `{"severity":"EMERGENCY"}`},
	} {
		for _, line := range lines {
			if actual := detectLevel(line, 0).level.String(); actual != expected {
				t.Errorf("line %q: expected %s, actual %s", line, expected, actual)
			}
		}
	}
}

func TestFindLevelWordMatchesRegularExpression(t *testing.T) {
	pattern := regexp.MustCompile(`\b((?i:trace|trc|debug|dbg|info|warn|wrn|warning|error|err|critical|fatal|emerg)|SEVERE|NOTICE|PANIC|ALERT)\b`)
	fragments := rapid.SampledFrom([]string{" ", "-", "_", "x", "é", "9", "or", "ing", "Trace", "TRC", "debug", "dbg", "inf", "o",
		"rmation", "warn", "wRn", "err", "critical", "FATAL", "emerg", "SEVERE", "severe", "NOTICE", "PANIC", "ALERT"})
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			line := strings.Join(rapid.SliceOfN(fragments, 0, 8).Draw(t, "fragments"), "")
			expected := noLevel
			if word := pattern.FindString(line); word != "" {
				expected = parseLevel(word)
			}
			words := wordClassifier{line: line, acceptsNameParts: true}
			if actual := words.findLevel(); actual != expected {
				t.Fatalf("line %q: expected %s, actual %s", line, expected, actual)
			}
		}
	})
}

func TestLevelSourcePrecedence(t *testing.T) {
	for _, test := range []struct {
		labels, metadata pairs
		expected         string
	}{
		{pairs{"level": "info"}, pairs{"detected_level": "unknown"}, "unknown"},
		{pairs{"level": "info", "detected_level": "trace"}, nil, "trace"},
		{pairs{"level": "info"}, pairs{"level": "warn"}, "info"},
		{pairs{"severity": "informational"}, nil, "info"},
		{pairs{"severity": "notice"}, nil, "info"},
		{pairs{"severity": "alert"}, nil, "critical"},
		{pairs{"level": "\x1b[33mwarn\x1b[39m"}, nil, "warn"},
		{pairs{"level": "40"}, nil, "warn"},
		{pairs{"app": "a"}, pairs{"PRIORITY": "0"}, "fatal"},
		{pairs{"level": "gold"}, pairs{"log.level": "warn", "severity_number": "5"}, "debug"},
		{pairs{"level": "gold"}, pairs{"log.level": "warn"}, "warn"},
		{pairs{"app": "a"}, pairs{"level": "10", "log_level": "info", "severity_text": "WARN"}, "warn"},
		{pairs{"EventID": "7000", "Level": "3"}, nil, "warn"},
		{pairs{"app": "a"}, pairs{"priority": "4", "syslog_identifier": "sshd"}, "warn"},
		{pairs{"app": "a"}, pairs{"severity_number": "24"}, "fatal"},
		{pairs{"app": "a"}, pairs{"severity_number": "25"}, "error"},
	} {
		entries := mustDecode(t, newJSONRequest(inputStream{test.labels, []inputEntry{{testTime, "level=error", test.metadata}}}))
		if actual := entries[0].Level; actual != test.expected {
			t.Errorf("labels %v, metadata %v: expected %s, actual %s", test.labels, test.metadata, test.expected, actual)
		}
	}
}
