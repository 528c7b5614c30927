package linetemplate

import (
	"runtime"
	"strconv"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestExecutorsRetainNoPatternsAndNoOutput(t *testing.T) {
	measureHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	compiled := require.Value(CompileAlert(`{{ match (print $labels.pod "(?:abcdefghijklmn){1000}") "text" }}{{ repeat 900000 "x" }}`))
	initialBytes := measureHeapBytes()
	var executors []*Executor
	for index := range 64 {
		executors = append(executors, compiled.NewExecutor())
		_, err := executors[index].Append(nil, Sample{Labels: model.Labels{{Name: "pod", Value: strconv.Itoa(index)}}})
		require.NoError(t, err)
	}
	if growth := measureHeapBytes() - initialBytes; growth > 20<<20 {
		t.Errorf("%d executors retain %d bytes", len(executors), growth)
	}
	runtime.KeepAlive(executors)
}
