package linetemplate

import (
	"maps"
	"strings"
	"testing"
)

type testEntry map[string]string

func (testEntry) GetLine() []byte                            { return []byte("line") }
func (testEntry) DecodeJSON([]byte) any                      { return nil }
func (testEntry) GetTimestamp() int64                        { return 1700000000_123456789 }
func (e testEntry) GetLabel(name []byte) []byte              { return []byte(e[string(name)]) }
func (e testEntry) CopyLabels(destination map[string]string) { maps.Copy(destination, e) }

func execute(text string) (string, error) {
	template, err := Compile(text)
	if err != nil {
		return "", err
	}
	template.CurrentTime = 1800000000_000000000
	output, err := template.NewExecutor().Append(nil, testEntry{"s": "héllo world", "n": "7", "f": "2.5"})
	return string(output), err
}

func TestFunctions(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                  "",
		`{{.n}}-{{.missing}}-{{ .f }}`:      "7--2.5",
		`{{index . "n"}}{{$.f}}{{len .}}`:   "72.53",
		`{{if eq .n "7"}}a{{else}}b{{end}}`: "a",
		`{{eq 1 2 1}} {{ne "a" "b"}} {{lt "10" "9"}} {{le 2 2.5}} {{ge (index .n 0) 55}} {{eq true true}} {{eq (fromJson "") 1}}`: "true true true true true true false",
		`{{.s | upper}} {{title .s}} {{lower "A"}} {{trim " a "}}`:                                                                "HÉLLO WORLD Héllo World a a",
		`{{b64enc "ab"}} {{b64dec "YWI"}} {{urlencode "a b&"}} {{urldecode "a%20b"}}`:                                             "YWI= ab a+b%26 a b",
		`{{trimAll "hd" .s}}|{{trimPrefix "hé" .s}}|{{trimSuffix "ld" .s}}`:                                                       "éllo worl|llo world|héllo wor",
		`{{trunc 2 .s}}|{{trunc -3 .s}}|{{trunc 0 .s}}|{{trunc -99 "a"}}|{{substr 1 3 .s}}|{{substr 6 -1 .s}}|{{substr 5 2 .s}}`:  "hé|rld||a|él|world|",
		`{{replace "l" "L" .s}}|{{repeat 2 "ab"}}|{{indent 1 "a\nb"}}|{{nindent 1 "a"}}`:                                          "héLLo worLd|abab| a\n b|\n a",
		`{{alignLeft 3 .s}}|{{alignRight 3 .s}}|{{alignLeft 3 .n}}|{{alignRight 3 .n}}`:                                           "hél|rld|7  |  7",
		`{{default "-" .missing}}{{.n | default "-"}} {{contains "wo" .s}} {{hasPrefix "x" .s}} {{hasSuffix "d" .s}}`:             "-7 true false true",
		`{{count "l+" .s}} {{regexReplaceAll "(l+)" .s "<${1}>"}} {{regexReplaceAllLiteral "l+" .s "$1"}}`:                        "2 hé<ll>o wor<l>d hé$1o wor$1d",
		`{{add .n 1 2}} {{sub .n 1}} {{mul .n 2}} {{div .n 2}} {{mod .n 4}} {{max 1 .n}} {{min 1 .n}} {{int .f}}`:                 "10 6 14 3 3 7 1 2",
		`{{addf .f 1}} {{subf .f 1}} {{mulf .f 2}} {{divf .n 2}} {{maxf .f 1}} {{minf .f 1}} {{float64 .f}}`:                      "3.5 1.5 5 3.5 2.5 1 2.5",
		`{{ceil .f}} {{floor .f}} {{round 1.256 2}} {{round .f 0 0.6}} {{bytes "2 KiB"}} {{duration "1m"}}`:                       "3 2 1.26 2 2048 60",
		`{{__timestamp__ | date "2006-01-02 15:04"}} {{unixEpoch __timestamp__}} {{unixEpochMillis __timestamp__}}`:               "2023-11-14 22:13 1700000000 1700000000123",
		`{{toDateInZone "2006-01-02" "Europe/Paris" "1970-01-02" | unixEpoch}} {{(toDate "2006" "1971").Unix}}`:                   "82800 31536000",
		`{{unixToTime "19675" | unixEpoch}} {{unixToTime "1700000000123" | unixEpochNanos}} {{gt now.Year 2020}}`:                 "1699920000 1700000000123000000 true",
		`{{printf "%-3s|%05.1f" .n 2.5}} {{print 1 2}} {{Replace .s "l" "" 1}} {{TrimLeft .s "h"}}`:                               "7  |002.5 1 2 hélo world éllo world",
	} {
		if actual, err := execute(text); err != nil || actual != expected {
			t.Errorf("%s gives %q, %v; expected %q", text, actual, err, expected)
		}
	}
}

func TestLimits(t *testing.T) {
	for text, expected := range map[string]string{
		`{{repeat 2000000 "a"}}`:                                                "output exceeds",
		`{{repeat 9000000000000000000 "ab"}}`:                                   "work limit",
		`{{repeat -1 "a"}}`:                                                     "negative",
		`{{alignLeft 9000000000 "a"}}`:                                          "work limit",
		`{{range 9000000000}}{{end}}`:                                           "work limit",
		`{{$a := "1"}}{{range 99}}{{$a = print $a $a}}{{end}}`:                  "work limit",
		`{{$a := "1"}}{{range 99}}{{$a = b64enc $a}}{{end}}`:                    "work limit",
		`{{$a := "1"}}{{range 99}}{{$a = __timestamp__.Format $a}}{{end}}`:      "work limit",
		`{{$a := repeat 100000 "a"}}{{replace "a" $a $a}}`:                      "work limit",
		`{{$a := repeat 100000 "a"}}{{regexReplaceAll "" $a $a}}`:               "work limit",
		`{{printf (repeat 1000 "%999999[1]d") 1}}`:                              "work limit",
		`{{count (repeat 100 "a{1000}") "a"}}`:                                  "more than 16384",
		`{{define "a"}}{{template "a"}}{{end}}{{template "a"}}`:                 "not supported",
		`{{template "format"}}`:                                                 "not supported",
		`{{` + strings.Repeat("(", 200) + "1" + strings.Repeat(")", 200) + `}}`: "nested more than",
	} {
		if _, err := execute(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80s returned %.200v; expected %s", text, err, expected)
		}
	}
}
