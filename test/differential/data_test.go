package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"
)

// dataSeconds is the length of the time range that holds the entries.
const dataSeconds = 120

type labels map[string]string

// entry is a stored log line, or its state in a pipeline.
type entry struct {
	streamIndex int
	timestamp   time.Duration // since generator.origin
	line        string
	metadata    labels
	level       string
	// labels is set by the pipeline.
	labels labels
}

// generator draws the data and the queries of one seed.
type generator struct {
	*rand.Rand
	origin time.Time
	// streams is in the order of stream keys, which orders entries of different streams with equal timestamps.
	streams []labels
	// maxPadding sets the line size, and so the number of entries in a block.
	maxPadding int
	// hasDenseMetadata gives every entry several metadata pairs, as OTLP does.
	hasDenseMetadata bool
	references       []string
	// entries holds the acknowledged entries in push order.
	entries []entry
}

func pick[Item any](g *generator, items ...Item) Item { return items[g.IntN(len(items))] }

func newGenerator(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	// The data spans a UTC midnight, where compaction splits objects.
	g.origin = time.Now().Truncate(24 * time.Hour).Add(-24*time.Hour - dataSeconds/2*time.Second)
	g.maxPadding = pick(g, 1, 200, 3000)
	g.hasDenseMetadata = seed%2 == 0
	for _, app := range []string{"api", "auth", "db"} {
		for index := range 1 + g.IntN(pick(g, 3, 12)) {
			stream := labels{"app": app, "service_name": app, "host": fmt.Sprintf("h%02d", index)}
			if g.IntN(2) == 0 {
				stream["zone"] = pick(g, "east", "west")
			}
			g.streams = append(g.streams, stream)
		}
	}
	return g
}

// generateTime returns a time on or next to a whole second, so that ties and range boundaries are frequent.
func (g *generator) generateTime() time.Duration {
	return time.Duration(g.IntN(dataSeconds))*time.Second + pick(g, 0, 0, 0, 1, -1, 500*time.Millisecond)
}

// generatePush returns entries that differ from those of other pushes, but may repeat each other.
func (g *generator) generatePush() []entry {
	var entries []entry
	hotStream := g.IntN(len(g.streams))
	for range 1 + g.IntN(pick(g, 3, 30, 150)) {
		e := entry{streamIndex: pick(g, hotStream, g.IntN(len(g.streams))), timestamp: g.generateTime(), metadata: labels{}}
		e.line, e.level = g.generateLine(len(g.entries)+len(entries), e.timestamp)
		if g.hasDenseMetadata {
			e.metadata = labels{"trace_id": g.generateID(), "sdk": "go-1." + g.streams[e.streamIndex]["host"], "attempt": fmt.Sprint(g.IntN(3))}
		}
		if g.IntN(4) == 0 {
			e.metadata[pick(g, "trace", "trace", "user", "zone")] = pick(g, "t1", "t2", "bob")
		}
		entries = append(entries, slices.Repeat([]entry{e}, pick(g, 1, 1, 1, 1, 1, 3))...)
	}
	return entries
}

// generateID returns 32 hexadecimal digits, a UUID, or rarely an ID in upper case.
func (g *generator) generateID() string {
	id := fmt.Sprintf("%016x%016x", g.Uint64(), g.Uint64())
	uuid := strings.Join([]string{id[:8], id[8:12], id[12:16], id[16:20], id[20:]}, "-")
	switch {
	case g.IntN(200) == 0:
		return pick(g, strings.ToUpper(id), id, uuid)
	case len(g.streams)%2 == 0:
		return uuid
	}
	return id
}

// generatePadding returns a time and an ID, followed by a list of items with numbers and IDs.
func (g *generator) generatePadding(timestamp time.Duration) string {
	padding := fmt.Appendf(nil, "at/%s/%s", g.origin.Add(timestamp).UTC().Format("15:04:05.000"), g.generateID())
	for length := g.IntN(g.maxPadding); len(padding) < length; {
		padding = append(padding, pick(g, fmt.Sprintf(",pkg/file%d.go:%d", g.IntN(4), g.IntN(900)), ",xxxxxxxxxxxxxxxx", ",ref:"+g.generateID())...)
	}
	return string(padding)
}

// pickSubstring returns a whole ID of a stored line, or any short part of one.
func (g *generator) pickSubstring() string {
	line := pick(g, g.entries...).line
	if ids := idPattern.FindAllString(line, -1); len(ids) > 0 && g.IntN(2) == 0 {
		return pick(g, ids...)
	}
	start := g.IntN(len(line))
	return strings.ToValidUTF8(line[start:min(len(line), start+1+g.IntN(40))], "")
}

var idPattern = regexp.MustCompile(`(?i)[0-9a-f-]{32,36}`)

// generateLine returns a line that contains id, and its detected_level.
func (g *generator) generateLine(id int, timestamp time.Duration) (line, level string) {
	level = pick(g, "info", "info", "warn", "error")
	user, code, value := pick(g, "bob", "eve", "Zoë"), pick(g, "200", "404", "500"), pick(g, "0", "1", "2.5", "-3", "7", "40", "0.10", "1e1", "-0")
	took, size := pick(g, "250ms", "1.5s", "2m", "soon"), pick(g, "512B", "1KiB", "2kB", "big")
	padding := g.generatePadding(timestamp)
	// The reference is a field with an ID, which is rarely missing, empty or followed by another.
	reference := g.generateID()
	g.references = append(g.references, reference)
	referenceMember := `"ref":"` + reference + `",`
	if g.IntN(150) == 0 {
		referenceMember = pick(g, "", `"ref":null,`+referenceMember, `"ref":"",`+referenceMember, fmt.Sprintf(`"ref":"\u%04x%s",`, reference[0], reference[1:]))
	}
	switch g.IntN(8) {
	case 0, 1, 2:
		return fmt.Sprintf(`level=%s user=%s code=%s v=%s took=%s size=%s%s id=%d ref=%s %s`, level, user, code, value, took, size,
			pick(g, "", ` msg="disk \"Full\""`, " msg=dis\u212a", " host=other", " user=late", " =x", " a-b=1", " peer=10.1.2.3"), id, reference, padding), level
	case 3, 4, 5:
		return fmt.Sprintf(`{"level":%q,"user":%q,"code":%s,"v":%s,"took":%q,%s%s"id":%d,"list":[%q]}`, level, user, code,
			pick(g, value, value, value, `"`+value+`"`), took, pick(g, "", `"http":{"path":"/a\u0062","ok":true},`, `"app":"other",`, `"size":null,`,
				`"peer":"192.168.0.1",`, `"user":"late",`, `"http":{"v":9},"hos\u0074":"other",`), referenceMember, id, padding), level
	case 6:
		return fmt.Sprintf(`{"_entry":"code=%s v=%s","user":%q,"id":%d}`, code, value, user, id), "unknown"
	default:
		return fmt.Sprintf("%s /%s %s took %s #%d %s", pick(g, "GET", "PUT", "\x1b[31mGET\x1b[0m"), user, code, took, id, padding), "unknown"
	}
}
