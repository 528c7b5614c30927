package machine

import (
	"regexp"
	"strconv"
	"strings"
)

// RequestKind selects the HTTP requests whose goroutines a sample counts.
type RequestKind string

// The values of RequestKind.
const (
	KindPush  RequestKind = "push"
	KindQuery RequestKind = "query"
)

// stackSampleKey is in each sample of stacks, also one without a request.
const stackSampleKey = "stack_samples"

var (
	pushFramePattern  = regexp.MustCompile(`ringlog/internal/(write/|api\.\S*[pP]ush)`)
	queryFramePattern = regexp.MustCompile(`ringlog/internal/(query|api\.\S*([qQ]uery|Read))`)
	// framePattern finds the package and the function of a frame, and decorationPattern its closures and type arguments.
	framePattern      = regexp.MustCompile(`\tringlog/internal/(\S+)\+0x`)
	decorationPattern = regexp.MustCompile(`\[[^]]*]|[(*)]|\.(func|gowrap)\d.*|-range\d.*|-fm`)
	// plumbingPattern matches the functions that wait for their callers' reasons.
	plumbingPattern = regexp.MustCompile(`^(wait|parallel|peer|transport|recovery)\.|Environment\.`)
)

func getWaitPrefix(kind RequestKind) string { return "waiting_" + string(kind) + ":" }

// countWaits counts the HTTP requests in profile, a goroutine profile with debug=1, by their kind and their innermost
// function in the product. It needs no list of the places that can wait, which changes with every release.
func countWaits(profile string) map[string]float64 {
	counts := map[string]float64{stackSampleKey: 1}
	_, profile, _ = strings.Cut(profile, "\n")
	for stack := range strings.SplitSeq(profile, "\n\n") {
		countText, _, _ := strings.Cut(stack, " ")
		count, err := strconv.Atoi(countText)
		if err != nil || !strings.Contains(stack, "net/http.serverHandler.ServeHTTP") {
			continue
		}
		kind := KindPush
		if !pushFramePattern.MatchString(stack) {
			if kind = KindQuery; !queryFramePattern.MatchString(stack) {
				continue
			}
		}
		for _, frame := range framePattern.FindAllStringSubmatch(stack, -1) {
			if function := decorationPattern.ReplaceAllString(frame[1], ""); !plumbingPattern.MatchString(function) {
				counts[getWaitPrefix(kind)+function] += float64(count)
				break
			}
		}
	}
	return counts
}

// GetWaits returns the mean number of requests of kind in each function, over the samples in interval.
func (r *Record) GetWaits(kind RequestKind, interval Interval) map[string]float64 {
	sampleCount, means := float64(len(r.GetValues(stackSampleKey, interval))), map[string]float64{}
	for _, key := range r.ListKeys(getWaitPrefix(kind)) {
		for _, count := range r.GetValues(key, interval) {
			means[strings.TrimPrefix(key, getWaitPrefix(kind))] += count / sampleCount
		}
	}
	return means
}
