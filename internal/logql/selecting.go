package logql

import (
	"errors"
	"slices"

	"ringlog/internal/logql/pipeline"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// ParseSelectingQuery returns the canonical text of expression, which must be a log query that returns entries as they are stored.
func ParseSelectingQuery(expression string) (string, error) {
	query, err := Parse(expression)
	switch {
	case err != nil:
		return "", err
	case query.Log == nil:
		return "", errors.New("expected a log query, but this is a metric query")
	case query.RewritesEntries():
		return "", errors.New("the query may have filters and parsers, but no stage that changes lines or labels, such as line_format or drop")
	}
	return query.String(), nil
}

// ParseWithErrorHandling compiles a result of ParseSelectingQuery. If isErrorSelected is set, an entry on which a stage
// fails passes all later label filters; otherwise the query rejects it. A query that compares an error label keeps its
// own handling.
func ParseWithErrorHandling(canonical string, isErrorSelected bool) (*Query, error) {
	tree, err := syntax.ParseWithLimit(canonical, syntax.MaxCanonicalBytes)
	if err != nil {
		return nil, classifyError(err)
	}
	newErrorFilter := func(matchType model.MatchType) syntax.LabelFilter {
		return &syntax.StringFilter{Matcher: model.Matcher{Type: matchType, Name: model.ErrorLabel}}
	}
	log := tree.(*syntax.LogQuery)
	stages, canFail := slices.Clone(log.Stages), false
	for index, stage := range stages {
		filter, isFilter := stage.(syntax.LabelFilter)
		if isFilter && pipeline.ComparesErrorLabel(filter) {
			return compileQuery(log, 0)
		}
		if isFilter && isErrorSelected {
			stages[index] = &syntax.Junction{IsOr: true, Terms: []syntax.LabelFilter{filter, newErrorFilter(model.MatchNotEqual)}}
		}
		_, isLineFilter := stage.(*syntax.LineFilter)
		canFail = canFail || !isLineFilter
	}
	if canFail && !isErrorSelected {
		stages = append(stages, newErrorFilter(model.MatchEqual))
	}
	return compileQuery(&syntax.LogQuery{Selector: log.Selector, Stages: stages}, 0)
}
