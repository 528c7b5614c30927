package logql

import (
	"cmp"
	"errors"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// CompileDeletions returns the exclusions of the entries that deletions select.
func CompileDeletions(deletions model.Deletions) (exclusions block.Exclusions, err error) {
	selectors := map[string]model.Selector{}
	for _, deletion := range deletions {
		exclusion, err := compileDeletion(deletion, selectors)
		if err != nil {
			return nil, err
		}
		exclusions = append(exclusions, exclusion)
	}
	return exclusions, nil
}

// compileDeletion caches the exempt selectors in selectors, since each rule of a stream retention repeats those of the preceding ones.
func compileDeletion(deletion model.Deletion, selectors map[string]model.Selector) (block.Exclusion, error) {
	exclusion, err := compileExclusion(deletion.Query)
	if err != nil {
		return block.Exclusion{}, classifyError(err)
	}
	for _, text := range deletion.ExemptSelectors {
		if selectors[text] == nil {
			if selectors[text], err = ParseSelector(text); err != nil {
				return block.Exclusion{}, err
			}
		}
		exclusion.ExemptSelectors = append(exclusion.ExemptSelectors, selectors[text])
	}
	exclusion.TimeRange, exclusion.ArrivalEnd = deletion.TimeRange, deletion.ArrivalEnd
	return exclusion, nil
}

func compileExclusion(text string) (block.Exclusion, error) {
	// Unlike a query, a selector by itself may match every stream.
	if selector, err := syntax.ParseSelector(text); err == nil {
		return block.Exclusion{Selector: selector}, nil
	}
	tree, err := syntax.Parse(text)
	if err != nil {
		return block.Exclusion{}, err
	}
	log, isLog := tree.(*syntax.LogQuery)
	if !isLog {
		return block.Exclusion{}, errors.New("the query of a deletion must be a log query, not a metric query")
	}
	return pipeline.CompileExclusion(log)
}

// NewDeletionMatcher returns a function that reports whether deletions, which have no ArrivalEnd, select an entry, or nil if there are
// none. The function compiles only the deletions that it needs, belongs to one goroutine, and returns the errors of yield.
func NewDeletionMatcher(deletions model.Deletions, yield func() error) func(key model.StreamKey, timestamp int64, line []byte) (bool, error) {
	if len(deletions) == 0 {
		return nil
	}
	timeRange, compiled, checkpoints := deletions.GetTimeRange(), map[int]block.Exclusion{}, checkpoint.NewCounter(yield)
	selectors := map[string]model.Selector{}
	return func(key model.StreamKey, timestamp int64, line []byte) (isSelected bool, err error) {
		if !timeRange.Contains(timestamp) {
			return false, nil
		}
		for index := 0; index < len(deletions) && !isSelected && err == nil; index++ {
			if !deletions[index].TimeRange.Contains(timestamp) {
				continue
			}
			exclusion, isCompiled := compiled[index]
			if !isCompiled {
				exclusion, err = compileDeletion(deletions[index], selectors)
				if err := cmp.Or(err, yield()); err != nil {
					return false, err
				}
				compiled[index] = exclusion
			}
			isSelected = exclusion.MatchesStream(key) && (exclusion.MatchLine == nil || exclusion.MatchLine(line, checkpoints))
			err = checkpoints.AddWork(len(key) * len(deletions[index].Query) * (1 + len(exclusion.ExemptSelectors)))
		}
		return isSelected, err
	}
}

// RewritesEntries reports whether a stage of the log query q may change the line or the stream labels of an entry.
func (q *Query) RewritesEntries() bool {
	return slices.ContainsFunc(q.tree.(*syntax.LogQuery).Stages, func(stage syntax.Stage) bool {
		switch stage := stage.(type) {
		case *syntax.LineFilter, syntax.LabelFilter:
			return false
		case *syntax.Parser:
			return stage.Type == syntax.ParserUnpack
		}
		return true
	})
}
