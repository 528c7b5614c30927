package pipeline

import (
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/sched/checkpoint"
)

// CompileExclusion returns an exclusion, without a time range, of the entries that query selects. Its stages must be line filters.
func CompileExclusion(query *syntax.LogQuery) (block.Exclusion, error) {
	for _, node := range query.Stages {
		if _, isLineFilter := node.(*syntax.LineFilter); !isLineFilter {
			return block.Exclusion{}, fmt.Errorf("the query of a deletion allows only line filters after the selector, but has %.200s", syntax.Format(node))
		}
	}
	compiled, err := Compile(query)
	if err != nil {
		return block.Exclusion{}, err
	}
	exclusion := block.Exclusion{Selector: compiled.selector, Requirement: compiled.requirement}
	if len(compiled.lineFilters) > 0 {
		exclusion.MatchLine = func(line []byte, checkpoints *checkpoint.Counter) bool {
			return matchAll(compiled.lineFilters, line, checkpoints)
		}
	}
	return exclusion, nil
}
