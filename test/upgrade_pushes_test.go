package test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// The lines of testdata/write-pushes match fixtureSelector, and lie within fixtureDayCount days before fixtureEnd.
const (
	fixtureSelector = `{namespace="shop"}`
	fixtureDayCount = 140
)

var fixtureEnd = time.Date(2027, time.January, 2, 0, 0, 0, 0, time.UTC)

// fixtureTenant is what a release has acknowledged for one tenant of testdata/write-pushes. The expected results follow
// from the request bodies in the fixture, and so depend on no version of the product.
type fixtureTenant struct {
	// bodies is indexed by file name.
	bodies map[string][]byte
	// entries is sorted by timestamp, and then in the order of their push.
	entries []fixtureEntry
}

type fixtureEntry struct {
	streamLabels, metadata labels
	timestamp, line        string
}

func (e *fixtureEntry) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &[]any{&e.timestamp, &e.line, &e.metadata})
}

func readFixtureTenants(t *testing.T, directory string) map[string]*fixtureTenant {
	return readMatchingPushes(t, filepath.Join(directory, "pushes/*/*.json"))
}

func readMatchingPushes(t *testing.T, pattern string) map[string]*fixtureTenant {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	requireNoError(t, err)
	tenants := map[string]*fixtureTenant{}
	for _, path := range paths {
		id := filepath.Base(filepath.Dir(path))
		tenant := cmp.Or(tenants[id], &fixtureTenant{bodies: map[string][]byte{}})
		tenants[id] = tenant
		body, err := os.ReadFile(path)
		requireNoError(t, err)
		tenant.bodies[filepath.Base(path)] = body
		var push struct {
			Streams []struct {
				Stream labels
				Values []fixtureEntry
			}
		}
		requireNoError(t, json.Unmarshal(body, &push))
		for _, pushed := range push.Streams {
			for _, entry := range pushed.Values {
				entry.streamLabels = pushed.Stream
				tenant.entries = append(tenant.entries, entry)
			}
		}
		// All timestamps have 19 digits.
		slices.SortStableFunc(tenant.entries, func(a, b fixtureEntry) int { return cmp.Compare(a.timestamp, b.timestamp) })
	}
	return tenants
}

// resendPushes repeats every push as testdata/write-fixture sent it.
func (f *fixtureTenant) resendPushes(client apiClient) {
	client.t.Helper()
	for name, body := range f.bodies {
		sender := client
		if strings.HasSuffix(name, "-keyed.json") {
			sender = client.withHeader("Idempotency-Key", name)
		}
		sender.sendJSONPush(body).requireStatus(http.StatusNoContent)
	}
}

// requireContent compares the tenant's entries, counts and label values with its pushes.
func (f *fixtureTenant) requireContent(client apiClient) {
	t := client.t
	t.Helper()
	timeRange := []string{"start=" + formatTime(fixtureEnd.AddDate(0, 0, -fixtureDayCount)), "end=" + formatTime(fixtureEnd)}
	hasJSONField := func(entry fixtureEntry, field string) bool {
		return entry.streamLabels["service_name"] == "json" && strings.Contains(entry.line, field)
	}
	// Each of these pipelines reads other frames or columns.
	for pipeline, isMatch := range map[string]func(fixtureEntry) bool{
		``:              func(fixtureEntry) bool { return true },
		`|= "timeout"`:  func(e fixtureEntry) bool { return strings.Contains(e.line, "timeout") },
		`|= "503"`:      func(e fixtureEntry) bool { return strings.Contains(e.line, "503") },
		`| attempt="2"`: func(e fixtureEntry) bool { return e.metadata["attempt"] == "2" },

		`| service_name="json" | detected_level="warn"`: func(e fixtureEntry) bool { return hasJSONField(e, `"level":"warn"`) },

		`| service_name="json" | json status | status=404 | drop status`: func(e fixtureEntry) bool { return hasJSONField(e, `"status":404`) },
	} {
		expected, actual := map[string][][2]string{}, map[string][][2]string{}
		var entryCount, lineBytes int
		for _, entry := range f.entries {
			if isMatch(entry) {
				resultLabels := maps.Clone(entry.streamLabels)
				maps.Copy(resultLabels, entry.metadata)
				key := fmt.Sprint(resultLabels)
				expected[key] = append(expected[key], [2]string{entry.timestamp, entry.line})
				entryCount++
				lineBytes += len(entry.line)
			}
		}
		for _, result := range client.queryStreams(fixtureSelector+pipeline+" | drop detected_level", timeRange...) {
			key := fmt.Sprint(result.Labels)
			actual[key] = append(actual[key], result.Values...)
		}
		requireEqual(t, expected, actual)
		for function, expectedSum := range map[string]int{"count_over_time": entryCount, "bytes_over_time": lineBytes} {
			query := fmt.Sprintf("sum(%s(%s%s [%dd])) or vector(0)", function, fixtureSelector, pipeline, fixtureDayCount)
			requireEqual(t, []string{query, strconv.Itoa(expectedSum)}, []string{query, client.queryValue(query, fixtureEnd)})
		}
	}

	labelValues := map[string][]string{}
	for _, entry := range f.entries {
		for name, value := range entry.streamLabels {
			labelValues[name] = append(labelValues[name], value)
		}
	}
	requireEqual(t, slices.Sorted(maps.Keys(labelValues)), decodeData[[]string](client.get("labels", timeRange...)))
	for name, values := range labelValues {
		slices.Sort(values)
		requireEqual(t, slices.Compact(values), decodeData[[]string](client.get("label/"+name+"/values", timeRange...)))
	}
}
