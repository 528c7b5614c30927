package push

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"

	"ringlog/internal/model"
)

// listMemberOrders returns line with its members in random orders, if it is a JSON object.
func listMemberOrders(random *rand.Rand, line string) (lines []string) {
	var object map[string]json.RawMessage
	if json.Unmarshal([]byte(line), &object) != nil {
		return nil
	}
	var members []string
	for _, name := range slices.Sorted(maps.Keys(object)) {
		members = append(members, fmt.Sprintf("%q:%s", name, object[name]))
	}
	for range 20 {
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		lines = append(lines, "{"+strings.Join(members, ",")+"}")
	}
	return lines
}

func TestRecordHasTheLevelOfItsLogger(t *testing.T) {
	data, err := os.ReadFile("testdata/levels.txt")
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for row := range strings.SplitSeq(string(data), "\n") {
		expected, line, _ := strings.Cut(row, " ")
		if line == "" || expected == "#" {
			continue
		}
		wrapped, _ := json.Marshal(map[string]string{"container_name": "fatal", "log": line + "\n"})
		for _, variant := range append([]string{line, model.ByteOrderMark + line + "\r\n", string(wrapped)}, listMemberOrders(random, line)...) {
			if actual := detectLevel(variant, 0).level.String(); actual != expected {
				t.Errorf("line %s: expected %s, actual %s", variant, expected, actual)
				break
			}
		}
		// The count covers the whole process. Its mean is rounded down, which removes the allocations of other goroutines.
		if count := testing.AllocsPerRun(100, func() { detectLevel(line, 0) }); count > 0 && !strings.Contains(line, `"level":"\u001b`) {
			t.Errorf("line %s: %v allocations", line, count)
		}
	}
}

func TestSeverityOfAnOTLPRecordPrecedesItsAttributes(t *testing.T) {
	listAttributes := func(attributes pairs) (list []*common.KeyValue) {
		for name, value := range attributes {
			list = append(list, newStringAttribute(name, value))
		}
		return list
	}
	for _, test := range []struct {
		number           logs.SeverityNumber
		text, body       string
		resource, record pairs
	}{
		{17, "ERROR", "x", pairs{"log.level": "info"}, nil},
		{17, "ERROR", "x", nil, pairs{"level": "10"}},
		{17, "", "level=info", nil, pairs{"level": "info", "severity.text": "debug"}},
		{17, "Fehler", "x", nil, pairs{"PRIORITY": "6"}},
		{0, "ERROR", "x", pairs{"severity_text": "info"}, pairs{"severity_number": "5"}},
		{0, "", "x", pairs{"level": "info"}, pairs{"log.level": "error"}},
		{0, "", "10:00:00 ERROR x", pairs{"log.level": "info"}, nil},
		{0, "", "no info", pairs{"level": "error"}, nil},
	} {
		entries := mustDecode(t, newOTLPRequest(t, listAttributes(test.resource), &logs.LogRecord{
			SeverityNumber: test.number, SeverityText: test.text, Body: newStringAttribute("", test.body).Value, Attributes: listAttributes(test.record),
		}))
		if entries[0].Level != "error" {
			t.Errorf("%+v: expected error, actual %s", test, entries[0].Level)
		}
	}
}

func TestLevelDetectionReadsTruncatedLines(t *testing.T) {
	corpus := levelCorpus{rand.New(rand.NewPCG(2, 2))}
	for range 2000 {
		line := corpus.generateLine(0)
		for length := range len(line) {
			if level := max(detectLevel(line[:length], 0).level, detectLevel(line[length:], 0).level); level >= model.LevelCount {
				t.Fatalf("line %q, divided at %d, has the level %d", line, length, level)
			}
		}
	}
}

func TestSearchFindsEachFieldThatOverridesTheCommonOne(t *testing.T) {
	for _, rule := range levelRules {
		for name := range strings.FieldsSeq(rule.names) {
			if name == commonLevelField.name && rule.scale == scaleNames {
				return
			}
			if !mayOverrideCommonLevel(name) {
				t.Errorf("the field %s has none of overridingFragments", name)
			}
		}
	}
}

// Quadratic work would take minutes for each of these lines.
func TestLevelDetectionIsLinearInTheLine(t *testing.T) {
	const lineBytes, timeout = 1 << 20, 20 * time.Second
	for _, unit := range []string{"info.", "-ERROR", "a=info:", "info:", "1:info:1,", "info:a,", `{"a":`, `a"="`} {
		line, start := "x "+strings.Repeat(unit, lineBytes/len(unit)), time.Now()
		if detectLevel(line, 0); time.Since(start) > timeout {
			t.Fatalf("a line of %d bytes that repeats %s took %s", lineBytes, unit, time.Since(start))
		}
	}
}
