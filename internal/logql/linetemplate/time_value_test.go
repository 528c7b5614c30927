package linetemplate

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestTemplatesExposeNothingOfTheProcess(t *testing.T) {
	const berlinTime = `(toDateInZone "2006" "Europe/Berlin" "2020")`
	for text, expected := range map[string]string{
		`{{ __timestamp__.Local.Location }}`:                               "UTC",
		`{{ with __timestamp__.UTC.Add 5 }}{{ .Local.Location }}{{ end }}`: "UTC",
		`{{ (__timestamp__.Add 5).Sub __timestamp__ }}`:                    "5ns",
		`{{ (toDateInZone "2006" "localtime" "2020").Location }}`:          "UTC",
		`{{ printf "%d" ` + berlinTime + ` }}`:                             "%!d(string=2020-01-01 00:00:00 +0100 CET)",
		`{{ printf "%p" ` + berlinTime + `.Location }}`:                    "%!p(string=Europe/Berlin)",
		`{{ printf "%v%%p" true }}`:                                        "true%p",
	} {
		if actual, err := execute(text); actual != expected || err != nil {
			t.Errorf("%s: actual %q and error %v, expected %q", text, actual, err, expected)
		}
	}
	for text, expected := range map[string]string{`{{ now }}`: "without a value for now", `{{ printf "%% %#p" . }}`: "verb p"} {
		template, err := Compile(text)
		if err == nil {
			_, err = template.NewExecutor().Append(nil, testEntry{})
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: actual error %v, expected one with %q", text, err, expected)
		}
	}
}

func TestMethodsOfTimeValueUseNoPlainTime(t *testing.T) {
	for method := range reflect.TypeFor[timeValue]().Methods() {
		if strings.Contains(method.Type.String(), reflect.TypeFor[time.Time]().String()) && method.Type.NumOut() == 1 {
			t.Errorf("timeValue must override %s, which has the type %s", method.Name, method.Type)
		}
	}
}
