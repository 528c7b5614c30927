package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"ringlog/internal/wait"
)

const limitsText = "limits:\n  baseline_bytes_per_second: 20000000\n"

const heavyQuery = `sum by (pod) (count_over_time({app="web"} |~ "[a-c]{5}\\d{6}" [1m]))`

// load is the traffic of the tenant with the load's name.
type load struct {
	// The tenant first gets pushCount pushes from encodeData.
	pushCount  int
	encodeData func(index int) []byte
	// Each of clientCount clients sends one request after another.
	clientCount int
	newRequest  func(ctx context.Context, tenant string, clientIndex int) request
}

var (
	tieTimestamp = time.Now().Truncate(time.Second).UnixNano()
	mixedLoads   = []string{"readers", "names", "selector", "series", "uploads", "regexp", "template", "gzip", "heavy", "ties"}
)

var loads = map[string]load{
	"quiet":   {},
	"mix":     {},
	"compact": {},
	"viewers": {},
	"readers": {50, encodeKilobyteLines, 40, func(_ context.Context, tenant string, _ int) request {
		sent := newQuery(tenant, `{app="web"}`, 50_000)
		sent.stopsReading = true
		return sent
	}},
	"names": {500, encodeSmallStream, 2000, repeatQuery(`{pod=~"` + strings.Join(formatEach("checkout-service-%d", 2000), "|") + `"}`)},
	"series": {2000, encodeSmallStream, 1, func(_ context.Context, tenant string, _ int) request {
		return newRead(tenant, "series", url.Values{"match[]": formatEach(`{pod=~".+",app!="%d"}`, 700)})
	}},
	"ties": {60, func(pushIndex int) []byte {
		return encodePush("web-0", 50_000, func(index int) (int64, string) { return tieTimestamp, fmt.Sprint("line ", pushIndex, index) })
	}, 1, repeatQuery(`{app="web"}`)},
	"selector": {2000, encodeSmallStream, 8, repeatQuery("{pod=~`" + strings.Repeat(`(\w?){1000}`, 20) + "!`}")},
	"uploads":  {0, nil, 40, newStalledUpload},
	"regexp":   {8, encodeLongLine, 8, repeatQuery("{app=\"web\"} |~ `" + strings.Repeat(`\w{1000}`, 10) + "\\W`")},
	"template": {8, encodeLongLine, 8, repeatQuery("{app=\"web\"} | line_format `{{$l := __line__}}{{range 3000}}{{substr 999999 1000000 $l}}{{end}}` |= `z`")},
	"gzip": {0, nil, 60, func(_ context.Context, tenant string, _ int) request {
		sent := newPush(tenant, getExpandingBody())
		sent.header.Set("Content-Encoding", "gzip")
		return sent
	}},
	"heavy": {400, encodeKilobyteLines, 100, repeatQuery(heavyQuery)},
	"scan":  {400, encodeKilobyteLines, 1, repeatQuery(heavyQuery)},
	"peak":  {30, encodeKilobyteLines, 9, newSpreadSearch},
	"flood": {30, encodeKilobyteLines, 0, newSpreadSearch},
}

func formatEach(format string, count int) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprintf(format, index))
	}
	return texts
}

func repeatQuery(query string) func(context.Context, string, int) request {
	template := newQuery("", query, 100)
	form, _ := io.ReadAll(template.body) // It is in memory.
	return func(_ context.Context, tenant string, _ int) request {
		sent := template
		sent.tenant = tenant
		sent.body = bytes.NewReader(form)
		return sent
	}
}

func newSpreadSearch(_ context.Context, tenant string, _ int) request {
	sent := newQuery(tenant, fmt.Sprintf(`{app="web"} |~ "[x-z]+[g-w]|%d"`, rand.Uint64()), 1000)
	sent.isSpread = true
	return sent
}

func encodeRandomLines(pod string, count, lineBytes int) []byte {
	now, random := time.Now().UnixNano(), make([]byte, lineBytes/2)
	return encodePush(pod, count, func(index int) (int64, string) {
		for position := range random {
			random[position] = byte(rand.Uint32())
		}
		return now - int64(index), hex.EncodeToString(random)
	})
}

func encodeKilobyteLines(index int) []byte {
	return encodeRandomLines(strconv.Itoa(index%10), 1000, 1000)
}

func encodeSmallStream(index int) []byte {
	return encodeRandomLines(fmt.Sprint("checkout-service-", index), 5, 200)
}

func encodeLongLine(int) []byte {
	return encodePush("web-0", 1, func(int) (int64, string) { return time.Now().UnixNano(), strings.Repeat("a", 1<<20) })
}

// getExpandingBody returns a push that expands to 39 MB.
var getExpandingBody = sync.OnceValue(func() []byte {
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	// Writes to a bytes.Buffer do not fail.
	_, _ = compressor.Write(encodePush("web-0", 39_000, func(index int) (int64, string) { return tieTimestamp + int64(index), strings.Repeat("a", 970) }))
	_ = compressor.Close()
	return body.Bytes()
})

func newStalledUpload(ctx context.Context, tenant string, clientIndex int) request {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.Close() })
	sent := newPush(fmt.Sprint(tenant, clientIndex), nil)
	sent.body = io.MultiReader(strings.NewReader(`{"streams":[`), reader)
	sent.contentLength = 1_000_000
	return sent
}

func (d *driver) prepareLoad(ctx context.Context, name string) error {
	prepared, isKnown := loads[name]
	if !isKnown {
		return fmt.Errorf("no load has the name %q", name)
	}
	for index := 0; name == "mix" && index < len(mixedLoads); index++ {
		if err := d.prepareLoad(ctx, mixedLoads[index]); err != nil {
			return err
		}
	}
	for index := 0; !d.preparedLoads[name] && index < prepared.pushCount; index++ {
		var response bytes.Buffer
		if statusCode := d.sendRequest(ctx, newPush(name, prepared.encodeData(index)), &response); statusCode != http.StatusNoContent {
			return fmt.Errorf("push %d got status %d: %s", index, statusCode, &response)
		}
	}
	d.preparedLoads[name] = true
	return nil
}

// runLoad runs until ctx ends. A flood sends five times the rate that the load peak reached before it.
func (d *driver) runLoad(ctx context.Context, name string, results *outcomes) {
	var clients sync.WaitGroup
	defer clients.Wait()
	switch name {
	case "flood":
		runAtRate(ctx, *duration/time.Duration(5*max(len(d.peak.latencies), 1)), func() { d.recordRequest(ctx, newSpreadSearch(ctx, name, 0), results) })
	case "mix":
		for random := rand.New(rand.NewPCG(*seed, 0)); wait.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))); {
			mixedContext, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(6*time.Second))))
			defer cancel()
			mixedName := mixedLoads[random.IntN(len(mixedLoads))]
			clients.Go(func() { d.runLoad(mixedContext, mixedName, results) })
		}
	case "compact":
		for _, path := range []string{"/admin/cluster/flush", "/admin/compact"} {
			d.recordRequest(context.WithoutCancel(ctx), request{path: path, header: http.Header{}, body: http.NoBody}, results)
		}
	case "viewers":
		d.runViewers(ctx, name, results)
	case "peak":
		d.peak = results
	}
	for index := range loads[name].clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				d.recordRequest(ctx, loads[name].newRequest(ctx, name, index), results)
			}
		})
	}
}
