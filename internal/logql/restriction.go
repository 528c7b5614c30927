package logql

import (
	"fmt"
	"regexp"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// ParseRestricted is Parse for a reader that may see only the streams that restriction permits.
func ParseRestricted(text string, restriction labelpolicy.Restriction) (*Query, error) {
	tree, err := syntax.Parse(text)
	if err == nil && len(restriction.Matchers) > 0 {
		err = restrictSelectors(tree, restriction.NewRewriter())
	}
	if err != nil {
		return nil, classifyError(err)
	}
	query, err := compileQuery(tree, 0)
	if err == nil {
		query.Exclusions = restriction.Exclusions
	}
	return query, err
}

// restrictSelectors applies rewrite to each selector in tree. It fails for an unknown node, which may have one.
func restrictSelectors(tree syntax.Expr, rewrite labelpolicy.Rewriter) (err error) {
	switch node := tree.(type) {
	case *syntax.LogQuery:
		node.Selector, err = rewrite(node.Selector)
		return err
	case *syntax.RangeAggregation:
		ownCount := len(node.Log.Selector)
		if err := restrictSelectors(node.Log, rewrite); err != nil || node.Function != syntax.AbsentOverTime {
			return err
		}
		return replaceEqualities(node.Log.Selector[ownCount:])
	case *syntax.VectorAggregation:
		return restrictSelectors(node.Operand, rewrite)
	case *syntax.LabelReplace:
		return restrictSelectors(node.Operand, rewrite)
	case *syntax.Binary:
		if err := restrictSelectors(node.Left, rewrite); err != nil {
			return err
		}
		return restrictSelectors(node.Right, rewrite)
	case syntax.Vector, syntax.Number:
		return nil
	}
	return fmt.Errorf("a label policy cannot be applied to an expression of the type %T", tree)
}

// replaceEqualities turns each equality in matchers into an equivalent regular expression, because absent_over_time
// would return it as a label.
func replaceEqualities(matchers model.Selector) (err error) {
	for index, matcher := range matchers {
		if matcher.Type == model.MatchEqual && err == nil {
			matchers[index], err = model.NewMatcher(model.MatchRegexp, matcher.Name, regexp.QuoteMeta(matcher.Value))
		}
	}
	return err
}
