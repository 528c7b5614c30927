//go:build !amd64 || purego

package lexer

func classifyBytes(bitmaps, data []byte, _ Sets) { classifyBytesPortable(bitmaps, data) }

func runSteps(m *Matcher, valueEnd int) bool { return runStepsPortable(m, valueEnd) }

func (t *Text) skipArray(start, end int) int { return t.skipArrayPortable(start, end) }
