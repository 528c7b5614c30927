package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/client/migration"
	"ringlog/internal/localcluster"
	"ringlog/internal/model"
	"ringlog/internal/push"
)

// importFixture exports and imports the tenants of one cluster. The entries lie within importedDuration after baseTime.
type importFixture struct {
	*testing.T
	url string
}

const importedDuration = int64(400 * time.Millisecond)

func (f importFixture) newClient(tenant string) *client.Client {
	created, err := client.New(client.Config{URL: f.url, Tenant: tenant, Retry: client.RetryPolicy{Timeout: time.Minute}})
	requireNoError(f.T, err)
	return created
}

// exportRange takes offsets from baseTime.
func (f importFixture) exportRange(tenant, selector string, start, end int64) string {
	var output bytes.Buffer
	_, err := migration.Export{
		Server: f.newClient(tenant), Source: f.url + " " + tenant, ReportProgress: func(migration.Progress) {},
		Query: client.Query{Expression: selector, Start: baseTime.UnixNano() + start, End: baseTime.UnixNano() + end},
	}.WriteStream(f.Context(), &output)
	requireNoError(f.T, err)
	return output.String()
}

func (f importFixture) exportAll(tenant string) string {
	return f.exportRange(tenant, `{app=~".+"}`, 0, importedDuration)
}

func (f importFixture) importRows(tenant, rows string) (migration.ImportResult, error) {
	return migration.Import{Server: f.newClient(tenant), ReportProgress: func(migration.Progress) {}}.PushRows(f.Context(), strings.NewReader(rows))
}

func (f importFixture) requireImport(tenant, rows string) {
	f.Helper()
	if result, err := f.importRows(tenant, rows); err != nil || !result.IsVerified {
		f.Fatalf("import into %s: expected a verified result, actual %+v and error %v", tenant, result, err)
	}
}

// encodeRandomLines returns a push of about 2 MiB, with many equal lines and timestamps in the stream "coarse".
func encodeRandomLines(random *rand.Rand, lineCount int) []byte {
	var batch client.Batch
	for range lineCount {
		offset := random.Int64N(importedDuration/1e6) * 1e6
		app := []string{"coarse", "coarse", "tied"}[random.IntN(3)]
		if app == "tied" {
			offset++
		}
		batch.StartStream(fmt.Appendf(nil, "{app=%q}", app))
		batch.AddEntry(baseTime.UnixNano()+offset, fmt.Append(nil, random.IntN(3), strings.Repeat("x", 1000)),
			model.Label{Name: model.DetectedLevelLabel, Value: []string{"", "info"}[random.IntN(2)]})
	}
	return batch.Encode()
}

func TestImportsOfRandomCutsAndConcatenationsStoreEachLineOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for seed := range uint64(6) {
		f, random := importFixture{t, cluster.Nodes[seed%3].HTTPURL}, rand.New(rand.NewPCG(seed, 0))
		source, target := fmt.Sprint("source", seed), fmt.Sprint("target", seed)
		requireNoError(t, f.newClient(source).Push(t.Context(), encodeRandomLines(random, 2000), ""))
		// An agent sends a stream with a fine clock to both. Its detected level differs from the one that origins imply.
		var agentBatch client.Batch
		agentBatch.StartStream([]byte(`{app="fine"}`))
		for offset := int64(1); offset < importedDuration; offset += 1e6 {
			agentBatch.AddEntry(baseTime.UnixNano()+offset, []byte("10:00:00 uvicorn.error INFO connection opened"))
		}
		agentBody := agentBatch.Encode()
		for _, tenant := range []string{source, target} {
			requireNoError(t, f.newClient(tenant).Push(t.Context(), agentBody, ""))
		}
		for range 4 {
			var rows string
			for range 1 + random.IntN(3) {
				start := random.Int64N(importedDuration / 2)
				selector := []string{`{app=~".+"}`, `{app!="coarse", app!=""}`, `{app="coarse"}`}[random.IntN(3)]
				rows += f.exportRange(source, selector, start, start+importedDuration/2)
			}
			if random.IntN(2) == 0 {
				f.requireImport(target, rows)
			} else if _, err := f.importRows(target, rows+f.exportAll(source)[:1000+random.IntN(2e6)]); err == nil || !strings.Contains(err.Error(), "incomplete") {
				t.Fatalf("seed %d: the import of a cut export has the error %v", seed, err)
			}
			// Late lines shift the batches of the next exports.
			requireNoError(t, f.newClient(source).Push(t.Context(), encodeRandomLines(random, 5), ""))
		}
		expected := f.exportAll(source)
		f.requireImport(target, expected)
		requireEqual(t, strings.Split(expected, "\n")[1:], strings.Split(f.exportAll(target), "\n")[1:])
	}
}

func TestImportKeepsEqualLinesOfTwoSources(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	f := importFixture{t, cluster.Nodes[0].HTTPURL}
	for _, tenant := range []string{"first", "second"} {
		cluster.getClient(t, 0, tenant).pushProtobufAt(baseTime, `{app="a"}`, "health check passed")
	}
	f.requireImport("both", f.exportAll("first"))
	if _, err := f.importRows("both", f.exportAll("second")); err == nil || !strings.Contains(err.Error(), "stored more often") {
		t.Errorf("the import has the error %v; expected a report of the equal line", err)
	}
	requireEqual(t, 2, strings.Count(f.exportAll("both"), "health check passed"))
}

func TestImportsOfExportsByLevelStoreEachLineOnce(t *testing.T) {
	t.Parallel()
	f := importFixture{t, startCluster(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL}
	levels := []string{"error", "unknown", "info"}
	var batch client.Batch
	batch.StartStream([]byte(`{app="a"}`))
	for _, level := range slices.Concat(levels, levels) {
		batch.AddEntry(baseTime.UnixNano(), []byte("request finished"), model.Label{Name: model.DetectedLevelLabel, Value: level})
	}
	requireNoError(t, f.newClient("source").Push(t.Context(), batch.Encode(), ""))
	for index, level := range levels {
		f.requireImport("parts", f.exportRange("source", fmt.Sprintf(`{app="a"} | detected_level=%q`, level), 0, importedDuration))
		requireEqual(t, 2*(index+1), strings.Count(f.exportAll("parts"), "request finished"))
	}
	f.requireImport("whole", f.exportAll("source"))
	f.requireImport("whole", f.exportRange("source", `{app="a"} | detected_level="info"`, 0, importedDuration))
}

func TestImportOfAWholeMillisecondOfAFineClockStoresItOnce(t *testing.T) {
	t.Parallel()
	f := importFixture{t, startCluster(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL}
	var batch client.Batch
	batch.StartStream([]byte(`{app="a"}`))
	batch.AddEntry(baseTime.UnixNano()+1000, []byte("fine"))
	batch.AddEntry(baseTime.UnixNano()+2e6, []byte("whole"))
	body := batch.Encode()
	for _, tenant := range []string{"source", "with-agent"} {
		requireNoError(t, f.newClient(tenant).Push(t.Context(), body, ""))
	}
	unverified := migration.Import{Server: f.newClient("with-agent"), SkipsVerification: true, ReportProgress: func(migration.Progress) {}}
	_, err := unverified.PushRows(t.Context(), strings.NewReader(f.exportAll("source")))
	requireNoError(t, err)
	f.requireImport("with-agent", f.exportAll("source"))
	f.requireImport("overlap", f.exportAll("source"))
	f.requireImport("overlap", f.exportRange("source", `{app="a"}`, 1e6, importedDuration))
}

func TestExportsOfOneTenantHaveOneSourceWhateverTheirURLAndToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.getClient(t, 0, "source").pushProtobufAt(baseTime, `{app="a"}`, "health check passed")
	for _, node := range cluster.Nodes {
		f := importFixture{t, node.HTTPURL}
		f.requireImport("target", f.exportAll("source"))
	}
}

func (f importFixture) pushTie(tenant, key string, offset int64, lines []string, metadata ...model.Label) {
	var batch client.Batch
	batch.StartStream([]byte(`{app="a"}`))
	for _, line := range lines {
		batch.AddEntry(baseTime.UnixNano()+offset, []byte(line), metadata...)
	}
	requireNoError(f.T, f.newClient(tenant).Push(f.Context(), batch.Encode(), key))
}

// listRows returns the rows of an export of tenant, without the header.
func (f importFixture) listRows(tenant string) []string {
	return strings.Split(f.exportAll(tenant), "\n")[1:]
}

func TestImportStoresNoLineAgainThatHasAnotherIdentity(t *testing.T) {
	t.Parallel()
	f := importFixture{t, startCluster(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL}
	f.pushTie("keyed", "key", 1, []string{"line"})
	// The tie has three origins.
	f.pushTie("keyed", "first", 2, []string{"line", "other", "line"})
	f.pushTie("keyed", "second", 2, []string{"line"})
	f.pushTie("keyed", "", 2, []string{"line"}, model.Label{Name: model.DetectedLevelLabel, Value: "error"})
	var batch client.Batch
	batch.StartStream([]byte(`{app="a", detected_level="info"}`))
	batch.AddEntry(baseTime.UnixNano()+3, []byte("line"), model.Label{Name: model.DetectedLevelLabel, Value: "unrecognized"},
		model.Label{Name: "app" + model.CollisionSuffix, Value: "looks renamed"})
	requireNoError(t, f.newClient("keyed").Push(t.Context(), batch.Encode(), ""))
	expected := f.listRows("keyed")
	f.requireImport("keyed", f.exportAll("keyed"))
	requireEqual(t, expected, f.listRows("keyed"))

	// These ties exceed a push, so a filter moves lines into another part.
	var lines []string
	for index := range 120 {
		lines = append(lines, fmt.Sprint([]string{"paid", "declined"}[index/60], index%7, strings.Repeat("x", 10_000)))
	}
	f.pushTie("large", "", 0, lines)
	f.pushTie("large", "", 1, lines)
	for _, filters := range [][]string{{"", ` |= "declined"`}, {` |= "paid"`, ` |= "declined"`, ""}} {
		target := fmt.Sprint("large", len(filters))
		for _, filter := range filters {
			f.requireImport(target, f.exportRange("large", `{app="a"}`+filter, 0, importedDuration))
		}
		requireEqual(t, f.listRows("large"), f.listRows(target))
	}
}

func TestImportAfterALaterPartOfATieStoresEachLineOnceAndReportsTheOrder(t *testing.T) {
	t.Parallel()
	f := importFixture{t, startCluster(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL}
	for _, offset := range []int64{0, 1} {
		source, target := fmt.Sprint("source", offset), fmt.Sprint("target", offset)
		f.pushTie(source, "", offset, []string{"started"}, model.Label{Name: model.DetectedLevelLabel, Value: "info"})
		f.pushTie(source, "", offset, []string{"declined"}, model.Label{Name: model.DetectedLevelLabel, Value: "error"})
		f.requireImport(target, f.exportRange(source, `{app="a"} |= "declined"`, 0, importedDuration))
		if _, err := f.importRows(target, f.exportAll(source)); err == nil || !strings.Contains(err.Error(), "another order") {
			t.Errorf("the import into %s has the error %v; expected a report of the order", target, err)
		}
		requireEqual(t, slices.Sorted(slices.Values(f.listRows(source))), slices.Sorted(slices.Values(f.listRows(target))))
	}
}

func TestImportOfAGrownTieWithLevelsStoresEachLineOnceWithoutTheScopeRead(t *testing.T) {
	t.Parallel()
	f := importFixture{t, startCluster(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL}
	writeOnly := f.startWriteOnlyGateway()
	// A row is a line and its explicit level. The identity rules imply the level error for ambiguousLine, and the server detects info.
	type rows = [][2]string
	const ambiguousLine = "10:00:00 uvicorn.error INFO connection opened"
	retry, detected, implied := rows{{"retry", "warn"}}, rows{{ambiguousLine, ""}}, rows{{ambiguousLine, "error"}}
	alternating := slices.Repeat(rows{{"declined", "error"}, {"paid", ""}}, 150)
	for name, c := range map[string]struct {
		earlier, later rows
		filter         string
	}{
		"becomes-large": {earlier: retry, later: slices.Concat(alternating, retry)},
		"stays-large":   {earlier: slices.Concat(retry, alternating), later: retry},
		"filtered":      {earlier: alternating, later: retry, filter: ` != "paid"`},
		"implied":       {earlier: detected, later: implied},
		"only-implied":  {earlier: detected, later: implied, filter: ` | detected_level="error"`},
	} {
		source, target := "source-"+name, "target-"+name
		pushRows := func(pushed rows) {
			var batch client.Batch
			batch.StartStream([]byte(`{app="a"}`))
			for _, row := range pushed {
				batch.AddEntry(baseTime.UnixNano()+1, []byte(row[0]), model.Label{Name: model.DetectedLevelLabel, Value: row[1]})
			}
			requireNoError(t, f.newClient(source).Push(t.Context(), batch.Encode(), fmt.Sprint(rand.Uint64())))
		}
		pushRows(c.earlier)
		f.requireImport(target, f.exportAll(source))
		pushRows(c.later)
		for range 2 {
			_, err := writeOnly.importRows(target, f.exportRange(source, `{app="a"}`+c.filter, 0, importedDuration))
			requireNoError(t, err)
			requireEqual(t, f.listRows(source), f.listRows(target))
		}
	}
}

func TestImportKeepsTheOrderOfATieFromMorePushesThanFitOneRequest(t *testing.T) {
	t.Parallel()
	f := importFixture{t, startCluster(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL}
	random := rand.New(rand.NewPCG(1, 0))
	var rows []string
	for index := range 3 * push.MaxTieOriginChanges {
		rows = append(rows, fmt.Sprintf(`{"timestamp":%q,"labels":{"app":"a"},"line":"%d","identity":"%x-0"}`,
			baseTime.Format(time.RFC3339Nano), index%7, random.Uint64()))
	}
	f.requireImport("target", fmt.Sprintf(`{"export":{"version":3}}`+"\n%s\n"+`{"exportedLines":%d}`, strings.Join(rows, "\n"), len(rows)))
}

// startWriteOnlyGateway returns a fixture whose queries get 403.
func (f importFixture) startWriteOnlyGateway() importFixture {
	nodeURL, err := url.Parse(f.url)
	requireNoError(f.T, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/push") {
			proxy.ServeHTTP(writer, request)
		} else {
			http.Error(writer, "the token lacks the scope read", http.StatusForbidden)
		}
	}))
	f.Cleanup(gateway.Close)
	return importFixture{f.T, gateway.URL}
}

// Like a concurrent import, one without the scope read sees no line of the other.
func TestImportsOfExportsWithDifferentFiltersStoreATieWithLevelsOnceAndInOrder(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	f := importFixture{t, cluster.Nodes[0].HTTPURL}
	writeOnly := f.startWriteOnlyGateway()
	pushLine := func(line, level string) {
		f.pushTie("source", fmt.Sprint(rand.Uint64()), 1, []string{line}, model.Label{Name: model.DetectedLevelLabel, Value: level})
	}
	for _, pair := range [][2]string{{"paid", "fatal"}, {"details", ""}, {"declined", "error"}, {"paid", "info"}, {"paid", "fatal"}, {"details", ""}} {
		pushLine(pair[0], pair[1])
	}
	for _, filter := range []string{"", ` |= "declined"`, ` |= "paid"`, ` | detected_level="info"`, ""} {
		_, err := writeOnly.importRows("target", f.exportRange("source", `{app="a"}`+filter, 0, importedDuration))
		requireNoError(t, err)
		requireEqual(t, f.listRows("source"), f.listRows("target"))
	}
	// The tenant then has only some of the equal lines.
	pushLine("declined", "error")
	f.requireImport("target", f.exportAll("source"))
	cluster.compact(t, 0)
	requireEqual(t, f.listRows("source"), f.listRows("target"))
}

func TestImportWithoutTheScopeReadStoresNoLineAgain(t *testing.T) {
	t.Parallel()
	f := importFixture{t, startCluster(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL}
	writeOnly := f.startWriteOnlyGateway()
	for _, offset := range []int64{0, 1} {
		f.pushTie("source", "", offset, []string{"line"})
		f.pushTie("source", "key", offset, []string{"line", "line"})
	}
	expected := f.listRows("source")
	_, headerless, _ := strings.Cut(f.exportAll("source"), "\n")
	// The lines return to their tenant, also through another one.
	for _, step := range [][2]string{{"source", "source"}, {"source", "other"}, {"other", "source"}} {
		for _, rows := range []string{f.exportAll(step[0]), headerless} {
			_, err := writeOnly.importRows(step[1], rows)
			requireNoError(t, err)
			requireEqual(t, expected, f.listRows(step[1]))
		}
	}
}

func TestExportsBeforeAndAfterMovesHaveOneSource(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	f := importFixture{t, cluster.Nodes[0].HTTPURL}
	f.pushTie("source", "", 0, []string{"health check passed"})
	f.requireImport("target", f.exportAll("source"))
	sourceURL := cluster.BucketURL
	for _, name := range []string{"moved", "moved-again"} {
		stopTogether(cluster.Nodes...)
		target := cluster.getPrefix(name)
		cluster.runAdmin(t, "move", "--bucket", sourceURL, "--to", target.URL, "--bucket-credentials-file", target.CredentialsFile).requireExit(0)
		discardDisks(t, cluster.Nodes...)
		for _, node := range cluster.Nodes {
			node.Argv = append(node.Argv, "--bucket", target.URL)
		}
		restartProcesses(t, cluster.Nodes...)
		f.requireImport("target", f.exportAll("source"))
		sourceURL = target.URL
	}
}
