package labelpolicy

import (
	"regexp"
	"slices"
	"strings"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Restriction permits the streams that satisfy Matchers, and that Exclusions does not select. The zero value permits
// all streams.
type Restriction struct {
	// Matchers is added to each selector of a query, so the query costs as much as if its author had written them.
	Matchers model.Selector
	// Exclusions is added to the deletions of the tenant. A query with one reads the stream keys of each block that
	// its selectors match, since summaries and cached results cannot omit those streams.
	Exclusions model.Deletions
}

// Compile returns the restriction to the streams that all policies permit.
func Compile(policies ...Policy) (restriction Restriction, _ error) {
	for _, policy := range policies {
		selectors, err := policy.parseSelectors()
		if err != nil {
			return Restriction{}, err
		}
		if len(selectors) == 0 {
			continue
		}
		matchers, isExact := coverSelectors(selectors)
		restriction.Matchers = restriction.Matchers.With(matchers)
		if !isExact {
			// IsCancelable states that no purge has applied the deletion, so that every task gets it.
			restriction.Exclusions = append(restriction.Exclusions, model.Deletion{
				Query: model.AllStreamsQuery, ExemptSelectors: policy, TimeRange: model.AllTime, IsCancelable: true,
			})
		}
	}
	return restriction, nil
}

// Rewriter returns selector with the matchers of a Restriction appended.
type Rewriter func(selector model.Selector) (model.Selector, error)

// NewRewriter returns the Rewriter of one request. Since each selector repeats the matchers, it fails once it has added
// more text than a query may have.
func (r Restriction) NewRewriter() Rewriter {
	matcherBytes, addedBytes := 0, 0
	for _, matcher := range r.Matchers {
		matcherBytes += len(matcher.String())
	}
	return func(selector model.Selector) (model.Selector, error) {
		if addedBytes += matcherBytes; addedBytes > syntax.MaxQueryBytes {
			return nil, status.Errorf(
				status.InvalidArgument,
				"the label policy adds %d bytes to each selector, and at "+
					"most %d to all together; use fewer selectors in one request",
				matcherBytes,
				syntax.MaxQueryBytes,
			)
		}
		return selector.With(r.Matchers), nil
	}
}

// coverSelectors returns one selector that matches every stream that any of selectors matches. isExact reports that it
// matches no other stream.
func coverSelectors(selectors []model.Selector) (cover model.Selector, isExact bool) {
	common := selectors[0]
	for _, selector := range selectors[1:] {
		common = common.Without(common.Without(selector))
	}
	remainders, maxRemainderLength := make([]model.Selector, len(selectors)), 0
	for index, selector := range selectors {
		if remainders[index] = selector.Without(common); len(remainders[index]) == 0 {
			return common, true
		}
		maxRemainderLength = max(maxRemainderLength, len(remainders[index]))
	}
	cover = common
	for _, matcher := range remainders[0] {
		if united, exists := uniteValues(remainders, matcher.Name); exists {
			cover, isExact = cover.With(model.Selector{united}), maxRemainderLength == 1
		}
	}
	return cover, isExact
}

// uniteValues returns a matcher for the values of the label name, if each of selectors requires one value of it.
func uniteValues(selectors []model.Selector, name string) (_ model.Matcher, exists bool) {
	patterns := make([]string, len(selectors))
	for index, selector := range selectors {
		position := slices.IndexFunc(selector, func(matcher model.Matcher) bool {
			// A regular expression also matches this character against bytes that are not UTF-8.
			return matcher.Name == name && matcher.Type == model.MatchEqual &&
				!strings.ContainsRune(matcher.Value, '\uFFFD')
		})
		if position < 0 {
			return model.Matcher{}, false
		}
		patterns[index] = regexp.QuoteMeta(selector[position].Value)
	}
	matcher, err := model.NewMatcher(model.MatchRegexp, name, strings.Join(patterns, "|"))
	return matcher, err == nil
}
