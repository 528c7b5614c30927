package split

// The classes of a byte.
const (
	classDigit = 1 << iota
	classHexLetter
	classOtherLetter
	classLetter = classHexLetter | classOtherLetter
)

var byteClasses = func() (classes [256]uint8) {
	for character := range classes {
		switch {
		case '0' <= character && character <= '9':
			classes[character] = classDigit
		case 'a' <= character && character <= 'f':
			classes[character] = classHexLetter
		case 'g' <= character && character <= 'z', 'A' <= character && character <= 'Z':
			classes[character] = classOtherLetter
		}
	}
	return classes
}()

// variable is a part of a line that is stored apart from the literal text.
type variable struct {
	start, end int
	kind       kind
}

// appendNextVariables appends the variables of the first alphanumeric word of line, from offset on, that has any. It
// returns the end of that word. If there is none, it appends the end of the line as a variable.
func appendNextVariables(variables []variable, line []byte, offset int) (_ []variable, end int) {
	initialCount := len(variables)
	for end = offset; len(variables) == initialCount; {
		firstDigit := findDigit(line, end)
		if firstDigit == len(line) {
			return append(variables, variable{len(line), len(line), kindEnd}), len(line)
		}
		start, classes := firstDigit, uint8(0)
		for ; start > end && byteClasses[line[start-1]] != 0; start-- {
			classes |= byteClasses[line[start-1]]
		}
		for end = firstDigit; end < len(line) && byteClasses[line[end]] != 0; end++ {
			classes |= byteClasses[line[end]]
		}
		switch length := end - start; {
		case length == uuidGroups[0][1] && isUUID(line[start:]):
			end = start + uuidLength
			variables = append(variables, variable{start, end, kindUUID})
		case length >= minHexDigits && classes == classDigit|classHexLetter:
			for ; end-start >= minHexDigits; start += maxHexDigits {
				digitCount := min(end-start, maxHexDigits)
				variables = append(variables, variable{start, start + digitCount, kind(digitCount)})
			}
		case isNameSuffix(line, start, firstDigit, end):
		case classes == classDigit:
			variables = appendNumber(variables, start, end)
		default:
			variables = appendWordNumbers(variables, line[:end], firstDigit)
		}
	}
	return variables, end
}

// isNameSuffix reports whether the word from start to end is part of a name such as v1, k8s or item_2.
func isNameSuffix(line []byte, start, firstDigit, end int) bool {
	return end-firstDigit <= 2 && (firstDigit > start || start > 0 && line[start-1] == '_')
}

func isUUID(text []byte) bool {
	if len(text) < uuidLength {
		return false
	}
	for _, group := range uuidGroups {
		if group[0] > 0 && text[group[0]-1] != '-' {
			return false
		}
		for _, character := range text[group[0]:group[1]] {
			if byteClasses[character]&(classDigit|classHexLetter) == 0 {
				return false
			}
		}
	}
	return true
}

// appendNumber appends the digits from start to end as numbers, of which all but the first have maxNumberDigits.
func appendNumber(variables []variable, start, end int) []variable {
	for next := start + (end-start-1)%maxNumberDigits + 1; start < end; start, next = next, next+maxNumberDigits {
		variables = append(variables, variable{start, next, kindNumber})
	}
	return variables
}

// appendWordNumbers appends the numbers of the word that ends line, such as 15T08 or 250ms. A word with more than two
// is probably a random token, and stays literal text.
func appendWordNumbers(variables []variable, line []byte, firstDigit int) []variable {
	const maxNumbersInWord = 2
	initialCount := len(variables)
	for start, numberCount := firstDigit, 1; start < len(line); numberCount++ {
		if numberCount > maxNumbersInWord {
			return variables[:initialCount]
		}
		end := start
		for end < len(line) && byteClasses[line[end]] == classDigit {
			end++
		}
		variables, start = appendNumber(variables, start, end), findDigit(line, end)
	}
	return variables
}

// findContext returns the word of text that says what the variable after text means: the word directly before it,
// or else the name of the last field. It returns nil if there is none.
func findContext(text []byte) []byte {
	end := len(text) - 1
	if end < 1 || text[end] != ' ' || byteClasses[text[end-1]]&classLetter == 0 {
		for end >= 0 && text[end] != '=' && text[end] != ':' {
			end--
		}
		if end > 0 && text[end-1] == '"' {
			end--
		}
	}
	start := end
	for start > 0 && (byteClasses[text[start-1]] != 0 || text[start-1] == '_') {
		start--
	}
	if end-start < 2 {
		return nil
	}
	return text[start:end]
}
