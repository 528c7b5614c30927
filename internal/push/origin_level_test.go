package push

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

// levelCorpus generates input that reaches each rule of level detection. A golden file depends on its sequence.
type levelCorpus struct{ *rand.Rand }

func (c levelCorpus) pickText(choices string) string {
	list := strings.Split(choices, "~")
	return list[c.IntN(len(list))]
}

func (c levelCorpus) generateName() string {
	return c.pickText("level~Level~LVL~severity~PRIORITY~levelno~levelname~log_level~severity_text~severity_number~levelText~EventID~" +
		"pri~log~message~msg~stream~short_message~pid~user")
}

func (c levelCorpus) generateValue() string {
	return c.pickText("trace~debug~INFO~info~Warning~ERROR~error~err~crit~fatal~notice~SEVERE~LOG~E~inf~x~0~2~3~6~17~30~50")
}

func (c levelCorpus) generateLine(depth int) string {
	line := c.pickText("~~~~~~\ufeff~<11>~E0109 10:00:00.000000 ~2027-01-09T10:00:00Z stdout F ~4,339,5140900,-;~fail: ~W/Tag( 1): ")
	format := c.IntN(3)
	var parts []string
	for range 1 + c.IntN(3) {
		value := c.generateValue()
		if depth < 2 && c.IntN(4) == 0 {
			value = c.generateLine(depth + 1)
		}
		if format > 0 && c.IntN(3) > 0 {
			value = strconv.Quote(value)
		}
		parts = append(parts, [...]string{
			c.pickText("~~~[~a.~a-~a=~/a/~daemon.~--~\x1b[31m~#011~é") + value + c.pickText("~~~]~:~.a~-id=~@a~=~::a~\t"),
			c.generateName() + "=" + value,
			strconv.Quote(c.pickText(c.generateName()+"~"+c.generateName()+"~@l~log.level")) + ":" + value,
		}[format])
	}
	if format == 2 {
		return line + "{" + strings.Join(parts, ",") + "}"
	}
	return line + strings.Join(parts, " ")
}

func (c levelCorpus) generatePairs(name, value string) pairs {
	generated := pairs{name: value}
	for c.IntN(4) == 0 {
		generated[c.generateName()] = c.generateValue()
	}
	return generated
}

// The code of 0d9a875 wrote the golden file.
func TestI1OriginsDoNotFollowLevelDetection(t *testing.T) {
	slowtest.SkipIfShort(t)
	corpus, digest := levelCorpus{rand.New(rand.NewPCG(1, 1))}, xxh3.New()
	for range 10_000 {
		stream := inputStream{Labels: corpus.generatePairs("app", "a")}
		line, seed := corpus.generateLine(0), corpus.Uint64()
		for level := range model.LevelCount {
			metadata := levelCorpus{rand.New(rand.NewPCG(seed, 1))}.generatePairs(model.DetectedLevelLabel, level.String())
			stream.Entries = append(stream.Entries, inputEntry{testTime + int64(level)*1e6 + int64(seed%2), line, metadata})
		}
		for _, entry := range mustDecode(t, newProtobufRequest(stream)) {
			_, _ = fmt.Fprintln(digest, entry.Origin)
		}
	}
	goldentest.RequireBytes(t, "level-origins.txt",
		fmt.Appendf(nil, "origins %016x\nlevel names %016x\n", digest.Sum64(), xxh3.HashString(fmt.Sprint(levelNames))))
}

// The released rules give the level that a client can set without changing the origin, which the test above pins.
func TestI1ChangedLevelFollowsFromTheStoredEntry(t *testing.T) {
	corpus, changedCount := levelCorpus{rand.New(rand.NewPCG(2, 1))}, 0
	for range 1000 {
		labels, line, metadata := corpus.generatePairs("app", "a"), corpus.generateLine(0), corpus.generatePairs("user", "b")
		decodeEntry := func() (model.StreamKey, *model.Entry) {
			request := newProtobufRequest(inputStream{Labels: labels, Entries: []inputEntry{{testTime + 1, line, metadata}}})
			batch, err := decodeBatch(new(Decoder), request)
			if err != nil {
				t.Fatal(err)
			}
			return batch.Runs[0].Key, &batch.Runs[0].Entries[0]
		}
		key, entry := decodeEntry()
		metadata[model.DetectedLevelLabel] = entry.Level.String()
		_, labeled := decodeEntry()
		if actual := HasChangedLevel(key, entry); actual != (labeled.Origin != 0) {
			t.Fatalf("HasChangedLevel is %t for labels %v, metadata %v and line %q", actual, labels, metadata, line)
		} else if actual {
			changedCount++
		}
	}
	if changedCount == 0 {
		t.Error("no level of the corpus has changed")
	}
}
