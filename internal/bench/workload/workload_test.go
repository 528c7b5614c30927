package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/slowtest"
)

const testTimestamp = 1_800_000_000_000_000_000

func newTestWorkload(t testing.TB, name string, change func(*Config)) *Workload {
	t.Helper()
	preset, err := GetPreset(name)
	if err != nil {
		t.Fatal(err)
	}
	change(&preset.Config)
	load, err := New(preset.Config)
	if err != nil {
		t.Fatal(err)
	}
	return load
}

func newTestPush(load *Workload, index int) Push {
	return Push{Index: index, GeneratorIndex: load.GeneratorIndex, Tenant: load.ChooseTenant(index, load.TenantCount), Timestamp: testTimestamp + int64(index)*1e7}
}

func TestPushDependsOnlyOnSeedGeneratorAndIndex(t *testing.T) {
	encode := func(seed uint64, generatorIndex, pushIndex int) []byte {
		load := newTestWorkload(t, "mixed", func(c *Config) { c.Seed, c.GeneratorCount, c.GeneratorIndex = seed, 2, generatorIndex })
		body, _ := load.EncodePush(Push{Index: pushIndex, GeneratorIndex: generatorIndex, Timestamp: testTimestamp})
		return body
	}
	expected := encode(1, 0, 0)
	for _, other := range [][]byte{encode(2, 0, 0), encode(1, 1, 0), encode(1, 0, 1)} {
		if bytes.Equal(other, expected) {
			t.Error("a different seed, generator or index gives the same push")
		}
	}
	if !bytes.Equal(encode(1, 0, 0), expected) {
		t.Error("the same seed, generator and index give a different push")
	}
}

// The checker relies on the properties of a Line, so they must agree with what a server finds in its text.
func TestLinePropertiesAgreeWithText(t *testing.T) {
	slowtest.SkipIfShort(t)
	levelPattern := regexp.MustCompile(`(?i)\b(trace|debug|info|warn|error|critical|fatal)\b`)
	timeoutPattern := regexp.MustCompile(strings.Trim(RegexFilter.LogQL, `|~ "`))
	for _, name := range []string{"mixed", "long", "varied-mixed", "varied-long"} {
		load := newTestWorkload(t, name, func(c *Config) { c.GeneratorCount, c.GeneratorIndex = 3, 2 })
		var totalBytes, lineCount float64
		for pushIndex := range 100 {
			push := newTestPush(load, pushIndex)
			previousTimestamps := map[uint32]int64{}
			for line := range load.GetLines(push) {
				text := string(load.AppendText(nil, line))
				totalBytes, lineCount = totalBytes+float64(len(text)), lineCount+1
				var fields struct{ Status int }
				isJSON := json.Unmarshal([]byte(text), &fields) == nil
				id, _ := load.ParseLineID(text)
				generatorIndex, actualPushIndex, _ := id.Split()
				for property, isCorrect := range map[string]bool{
					"ID":        id == line.ID && generatorIndex == 2 && actualPushIndex == pushIndex,
					"timestamp": max(previousTimestamps[line.Stream], push.Timestamp-load.GetPushSpan()) <= line.Timestamp && line.Timestamp < push.Timestamp,
					"format":    isJSON == (line.format == formatJSON),
					"level":     cmp.Or(strings.ToLower(levelPattern.FindString(text)), "unknown") == line.GetLevel().String(),
					"substring": SubstringFilter.Matches(line) == strings.Contains(text, strings.Trim(SubstringFilter.LogQL, `|= "`)),
					"regex":     RegexFilter.Matches(line) == timeoutPattern.MatchString(text),
					"field":     JSONFieldFilter.Matches(line) == (fields.Status == 500),
					"request":   strings.Contains(text, strings.Trim(NewRequestFilter(line).LogsQL, `"`)),
				} {
					if !isCorrect {
						t.Fatalf("%s: the %s of %+v disagrees with %s", name, property, line, text)
					}
				}
				previousTimestamps[line.Stream] = line.Timestamp
			}
		}
		if actual := totalBytes / lineCount; math.Abs(actual/float64(load.LineBytes)-1) > 0.02 {
			t.Errorf("%s: the mean line has %.1f bytes; expected %d", name, actual, load.LineBytes)
		}
	}
}

func TestIncidentFiltersAgreeWithText(t *testing.T) {
	load := newTestWorkload(t, "varied-long", func(*Config) {})
	newPush := func(index int) Push {
		return Push{Index: index, Timestamp: testTimestamp, HotStreamCount: index % 2 * 6, OrderCount: 150 + index%2}
	}
	filters := slices.Concat(CommonFilters, NewCommonFilters(1)[:30])
	for index := range 30 {
		line := load.GetLine(newPush(index), index)
		filters = append(filters, NewTraceFilter(line), load.NewOrderFilter(line), NewAbsentFilter(index))
	}
	for pushIndex := range 60 {
		push := newPush(pushIndex)
		entries := load.GetEntries(push)
		for _, filter := range filters {
			text := filter.LogQL[len(`|= "`) : len(filter.LogQL)-1]
			var expected, actual []LineID
			for _, entry := range entries {
				if strings.Contains(entry.Text, text) {
					expected = append(expected, entry.ID)
				}
			}
			for line := range load.GetMatchingLines(push, filter) {
				actual = append(actual, line.ID)
			}
			slices.Sort(expected)
			if !slices.Equal(actual, expected) || (len(expected) > 0 && !filter.MayMatchPush(push)) {
				t.Fatalf("%s selects %v of push %d; expected %v", filter.LogQL, actual, pushIndex, expected)
			}
		}
	}
}

func TestTrafficIsSkewedAndReachesAllStreams(t *testing.T) {
	load := newTestWorkload(t, "mixed", func(c *Config) { c.TenantCount, c.StreamCount = 10, 2000 })
	const pushCount = 1000
	lineCounts := map[string]int{}
	var largestTenantPushCount, busiestLineCount float64
	for index := range pushCount {
		push := newTestPush(load, index)
		if push.Tenant == 0 {
			largestTenantPushCount++
		}
		for line := range load.GetLines(push) {
			stream := GetTenantName(line.Tenant) + string(load.AppendLabels(nil, line))
			lineCounts[stream]++
			busiestLineCount = max(busiestLineCount, float64(lineCounts[stream]))
		}
	}
	if actual := largestTenantPushCount / pushCount; math.Abs(actual-load.GetShare(0)) > 0.05 {
		t.Errorf("the largest tenant has %.2f of the pushes; expected %.2f", actual, load.GetShare(0))
	}
	if actual := len(lineCounts); actual < 1995 || actual > 2005 {
		t.Errorf("%d streams; expected 2000, apart from rounding", actual)
	}
	if mean := float64(pushCount * load.LinesPerPush / load.StreamCount); busiestLineCount < 20*mean {
		t.Errorf("the busiest stream has %.0f lines; expected over 20 times the mean %.0f", busiestLineCount, mean)
	}
}

func TestHotStreamsBelongToThreeServices(t *testing.T) {
	load := newTestWorkload(t, "mixed", func(*Config) {})
	pods := map[string]bool{}
	for line := range load.GetLines(Push{Timestamp: testTimestamp, HotStreamCount: 3}) {
		if pods[load.GetPodName(line)] = true; line.Service >= HotServiceCount {
			t.Fatalf("a hot line has service %d; expected 0 to 2", line.Service)
		}
	}
	if len(pods) != 3 {
		t.Errorf("%d hot streams; expected 3", len(pods))
	}
}

func BenchmarkEncodePush(b *testing.B) {
	for _, name := range []string{"mixed", "long", "bulk", "varied-mixed", "varied-long", "varied-bulk", "wide"} {
		b.Run(name, func(b *testing.B) {
			load := newTestWorkload(b, name, func(*Config) {})
			b.SetBytes(int64(load.LinesPerPush * load.LineBytes))
			for index := 0; b.Loop(); index++ {
				load.NewRequest(newTestPush(load, index))
			}
		})
	}
}
