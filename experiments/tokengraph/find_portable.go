package tokengraph

func findDelimiter(data []byte, position int) int     { return findDelimiterScalar(data, position) }
func findQuoteOrEscape(data []byte, position int) int { return findQuoteOrEscapeScalar(data, position) }
