package push

import (
	"slices"
	"strings"
)

// maxActionLineBytes is several times an action with all its parameters.
const maxActionLineBytes = 8 << 10

var (
	targetParameters = []string{"_index", documentIDName, "_type"}
	// plainParameters holds the parameters of the bulk API that do not begin with an underscore.
	plainParameters = []string{
		"routing", "pipeline", "version", "version_type", "if_seq_no", "if_primary_term", "retry_on_conflict", "require_alias", "require_data_stream",
	}
)

// isActionLine reports whether line is an action whose parameters are scalars, and are either absent or name a target beside others
// that Elasticsearch defines. Other objects of that form are documents.
func isActionLine(line []byte) bool {
	s := actionScanner{rest: viewString(line)}
	if len(line) > maxActionLineBytes || !s.skipByte('{') || !slices.Contains(BulkActions[:], s.readKey()) || !s.skipByte('{') {
		return false
	}
	if !s.skipByte('}') {
		hasTarget := false
		for hasParameter := true; hasParameter; hasParameter = s.skipByte(',') {
			name := s.readKey()
			if !isActionParameter(name) || !s.skipScalar() {
				return false
			}
			hasTarget = hasTarget || slices.Contains(targetParameters, name)
		}
		if !hasTarget || !s.skipByte('}') {
			return false
		}
	}
	return s.skipByte('}') && s.rest == ""
}

func isActionParameter(name string) bool {
	if len(name) < 2 || name[0] != '_' {
		return slices.Contains(plainParameters, name)
	}
	return !strings.ContainsFunc(name, func(r rune) bool {
		return r != '_' && (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z')
	})
}

// actionScanner reads the tokens of a line without unescaping them. Unlike a jsonScanner, it builds no error for other input.
type actionScanner struct{ rest string }

func isActionSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\n' || c == '\f' || c == '\r' }

// skipByte skips white space, and then expected if that follows.
func (s *actionScanner) skipByte(expected byte) bool {
	for s.rest != "" && isActionSpace(s.rest[0]) {
		s.rest = s.rest[1:]
	}
	if s.rest == "" || s.rest[0] != expected {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

// readKey reads a member's name and colon. It returns "" for other input.
func (s *actionScanner) readKey() (key string) {
	if !s.skipByte('"') {
		return ""
	}
	if key, s.rest, _ = strings.Cut(s.rest, `"`); !s.skipByte(':') {
		return ""
	}
	return key
}

func (s *actionScanner) skipScalar() bool {
	if s.skipByte('"') {
		return s.skipStringRemainder()
	}
	end := strings.IndexAny(s.rest, " \t\n\f\r\",{}")
	s.rest = s.rest[max(end, 0):]
	return end > 0
}

// skipStringRemainder skips the first quote that follows an even number of backslashes.
func (s *actionScanner) skipStringRemainder() bool {
	for {
		text, rest, isFound := strings.Cut(s.rest, `"`)
		if s.rest = rest; !isFound || (len(text)-len(strings.TrimRight(text, `\`)))%2 == 0 {
			return isFound
		}
	}
}
