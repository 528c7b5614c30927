package logql

import (
	"errors"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// CompileDeletions returns the exclusions of the entries that deletions select.
func CompileDeletions(deletions model.Deletions) (exclusions block.Exclusions, err error) {
	// Each rule of a stream retention repeats the selectors of the preceding ones.
	selectors := map[string]model.Selector{}
	for _, deletion := range deletions {
		exclusion, err := compileExclusion(deletion.Query)
		if err != nil {
			return nil, classifyError(err)
		}
		for _, text := range deletion.ExemptSelectors {
			if selectors[text] == nil {
				if selectors[text], err = ParseSelector(text); err != nil {
					return nil, err
				}
			}
			exclusion.ExemptSelectors = append(exclusion.ExemptSelectors, selectors[text])
		}
		exclusion.TimeRange = deletion.TimeRange
		exclusions = append(exclusions, exclusion)
	}
	return exclusions, nil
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
