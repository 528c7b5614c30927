package logql

import "errors"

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
