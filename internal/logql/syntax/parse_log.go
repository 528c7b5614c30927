package syntax

import (
	"slices"
	"strings"

	"ringlog/internal/model"
)

func (p *parser) parseLogQuery() *LogQuery {
	if p.peek(0).is("(") {
		return parseParenthesized(p, p.parseLogQuery)
	}
	query := &LogQuery{Selector: p.parseSelector(), Stages: p.parseStages()}
	if p.isAtUnwrap() {
		p.fail(p.peek(1), "unwrap is valid only in a range function such as sum_over_time")
	}
	return query
}

func (p *parser) parseSelector() model.Selector {
	start := p.peek(0)
	selector := p.parseMatchers()
	if !slices.ContainsFunc(selector, func(matcher model.Matcher) bool { return !matcher.Matches(nil) }) {
		p.fail(start, `a selector needs at least one matcher that rejects the empty value, such as app="api" or app=~".+"`)
	}
	return selector
}

func (p *parser) parseMatchers() model.Selector {
	p.expect("{")
	if p.accept("}") {
		return nil
	}
	selector := parseList(p, ",", p.parseMatcher)
	if !p.accept("}") {
		p.failUnexpected(`"," or "}"`)
	}
	return selector
}

func getMatchType(symbol token) (model.MatchType, bool) {
	for matchType := model.MatchEqual; matchType <= model.MatchNotRegexp; matchType++ {
		if symbol.is(matchType.String()) {
			return matchType, true
		}
	}
	return 0, false
}

func (p *parser) parseMatcher() model.Matcher {
	name := p.parseName()
	matchType, ok := getMatchType(p.peek(0))
	if !ok {
		p.failUnexpected(`"=", "!=", "=~" or "!~"`)
	}
	p.advance()
	start, parseValue := p.peek(0), p.parseString
	if matchType == model.MatchRegexp || matchType == model.MatchNotRegexp {
		parseValue = p.parseRegexp
	}
	matcher, err := model.NewMatcher(matchType, name, parseValue())
	if err != nil {
		p.fail(start, "%v", err)
	}
	return matcher
}

// parseStages parses stages up to an unwrap or the first token that starts no stage.
func (p *parser) parseStages() []Stage {
	var stages []Stage
	for {
		start := p.peek(0)
		if filter := p.parseLineFilter(); filter != nil {
			stages = append(stages, filter)
		} else if !p.isAtUnwrap() && p.accept("|") {
			stages = append(stages, p.parsePipeStage())
		} else {
			return stages
		}
		p.checkStageCount(start, len(stages))
	}
}

func (p *parser) checkStageCount(start token, count int) {
	if count > MaxStages {
		p.fail(start, "pipeline has more than %d stages", MaxStages)
	}
}

func (p *parser) isAtUnwrap() bool {
	return p.peek(0).is("|") && p.peek(1).is("unwrap") && p.peek(2).kind == tokenName
}

// parseLineFilter returns nil if no line filter follows.
func (p *parser) parseLineFilter() *LineFilter {
	for filterType, symbols := range lineFilterSymbols {
		if negated := p.accept(symbols[1]); negated || p.accept(symbols[0]) {
			filter := &LineFilter{Type: LineFilterType(filterType), Negated: negated}
			filter.Operands = parseList(p, "or", func() LineOperand { return p.parseLineOperand(filter.Type) })
			return filter
		}
	}
	return nil
}

func (p *parser) parseLineOperand(filterType LineFilterType) LineOperand {
	start := p.peek(0)
	switch {
	case p.accept("ip"):
		if filterType != LineContains {
			p.fail(start, "ip() is valid only after |= and !=")
		}
		return LineOperand{Text: parseParenthesized(p, p.parseString), IsAddress: true}
	case filterType == LineRegexp:
		return LineOperand{Text: p.parseRegexp()}
	}
	return LineOperand{Text: p.parseString()}
}

// isCompleteStage reports whether name is a stage without arguments. A != or !~ after it starts a line filter.
func isCompleteStage(name string) bool {
	return slices.Contains([]string{"json", "logfmt", "unpack", "decolorize"}, strings.ToLower(name))
}

// parsePipeStage parses the stage after "|". A stage keyword that is compared with something is a label name.
func (p *parser) parsePipeStage() Stage {
	keyword, next := p.peek(0).getKeyword(), p.peek(1)
	_, isMatch := getMatchType(next)
	startsLineFilter := isCompleteStage(keyword) && (next.is("!=") || next.is("!~"))
	if (isMatch || Operator(next.getKeyword()).IsComparison()) && !startsLineFilter {
		return p.parseLabelFilter()
	}
	switch {
	case p.accept("json"):
		return &Parser{Type: ParserJSON, Extractions: p.parseExtractions()}
	case p.accept("logfmt"):
		return p.parseLogfmt()
	case p.accept("unpack"):
		return &Parser{Type: ParserUnpack}
	case p.accept("regexp"):
		return &Parser{Type: ParserRegexp, Expression: p.parseRegexp()}
	case p.accept("pattern"):
		return &Parser{Type: ParserPattern, Expression: p.parseString()}
	case p.accept("decolorize"):
		return Decolorize{}
	case p.accept("line_format"):
		return LineFormat(p.parseTemplate())
	case p.accept("label_format"):
		return p.parseLabelFormat()
	case p.accept("drop") || p.accept("keep"):
		return &LabelSelection{Keep: keyword == "keep", Items: parseList(p, ",", p.parseSelectionItem)}
	}
	return p.parseLabelFilter()
}

func (p *parser) parseLogfmt() *Parser {
	stage := &Parser{Type: ParserLogfmt}
	for {
		switch {
		case p.accept("--strict"):
			stage.Strict = true
		case p.accept("--keep-empty"):
			stage.KeepEmpty = true
		default:
			stage.Extractions = p.parseExtractions()
			return stage
		}
	}
}

func (p *parser) parseExtractions() []Extraction {
	if p.peek(0).kind != tokenName {
		return nil
	}
	return parseList(p, ",", func() Extraction {
		name := p.parseName()
		if p.accept("=") {
			return Extraction{Name: name, Path: p.parseString()}
		}
		return Extraction{Name: name, Path: name}
	})
}

func (p *parser) parseLabelFormat() *LabelFormat {
	targets := map[string]bool{}
	return &LabelFormat{parseList(p, ",", func() Assignment {
		start := p.peek(0)
		target := p.parseName()
		if targets[target] {
			p.fail(start, "label_format sets the label %s twice", target)
		}
		targets[target] = true
		p.expect("=")
		if p.peek(0).kind == tokenString {
			return Assignment{Target: target, Source: p.parseTemplate(), IsTemplate: true}
		}
		return Assignment{Target: target, Source: p.expectKind(tokenName, "a label name or a template string")}
	})}
}

func (p *parser) parseSelectionItem() SelectionItem {
	if _, ok := getMatchType(p.peek(1)); !ok {
		return SelectionItem{Name: p.parseName()}
	}
	matcher := p.parseMatcher()
	return SelectionItem{Name: matcher.Name, Matcher: &matcher}
}

func newJunction(isOr bool, terms []LabelFilter) LabelFilter {
	if len(terms) == 1 {
		return terms[0]
	}
	return &Junction{IsOr: isOr, Terms: terms}
}

func (p *parser) parseLabelFilter() LabelFilter {
	return newJunction(true, parseList(p, "or", p.parseConjunction))
}

func (p *parser) parseConjunction() LabelFilter {
	terms := []LabelFilter{p.parseFilterTerm()}
	for p.accept("and") || p.accept(",") || p.peek(0).is("(") || p.peek(0).kind == tokenName && !p.peek(0).is("or") {
		terms = append(terms, p.parseFilterTerm())
	}
	return newJunction(false, terms)
}

func (p *parser) parseFilterTerm() LabelFilter {
	if p.peek(0).is("(") {
		return parseParenthesized(p, p.parseLabelFilter)
	}
	symbol, operand := p.peek(1), p.peek(2)
	if _, isMatch := getMatchType(symbol); isMatch && operand.kind == tokenString || symbol.is("=~") || symbol.is("!~") {
		return &StringFilter{p.parseMatcher()}
	}
	name := p.expectKind(tokenName, "a stage or a label name")
	operator := Operator(symbol.getKeyword())
	if symbol.is("=") {
		operator = Equal
	}
	if !operator.IsComparison() {
		p.failUnexpected("a comparison with the label " + name)
	}
	p.advance()
	if (symbol.is("=") || symbol.is("!=")) && p.accept("ip") {
		return &AddressFilter{Name: name, Range: parseParenthesized(p, p.parseString), Negated: operator == NotEqual}
	}
	return p.parseNumericFilter(name, operator)
}

func (p *parser) parseNumericFilter(name string, operator Operator) *NumericFilter {
	start := p.peek(0)
	filter := &NumericFilter{Name: name, Operator: operator, Literal: p.parseQuantity("a number, a duration or a size")}
	if number, ok := parseNumber(filter.Literal); ok {
		filter.Type, filter.Value = TypeNumber, number
	} else if duration, ok := parseDuration(filter.Literal); ok {
		filter.Type, filter.Value = TypeDuration, duration.Seconds()
	} else if size, err := ParseValue(TypeBytes, filter.Literal); err == nil {
		filter.Type, filter.Value = TypeBytes, size
	} else {
		p.fail(start, "%q is not a number, a duration or a size", filter.Literal)
	}
	return filter
}
