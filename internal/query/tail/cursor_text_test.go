package tail

import (
	"math"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

func TestCursorIsParsedOnlyUnchangedAndInItsScope(t *testing.T) {
	scope := cursorScope{1, 2, 3}
	cursor := Cursor{4, 5, 6, math.MinInt64, model.TimeRange{Min: 7, Max: 8}, 9, backlogSelection{10, 11, 12}}
	text := scope.formatCursor(cursor)
	if parsed, err := scope.parseCursor(text); err != nil || parsed != cursor {
		t.Errorf("expected %v, actual %v and the error %v", cursor, parsed, err)
	}
	causes := map[string]string{
		"1800000000000000": "a number", "-1": "a number", "1.8e15": "a number", "undefined": "not the cursor of a tail", text + "A": "altered",
		cursorScope{0, 2, 3}.formatCursor(cursor): "another cluster", cursorScope{1, 0, 3}.formatCursor(cursor): "another tenant",
		cursorScope{1, 2, 0}.formatCursor(cursor): "another query", scope.formatCursor(Cursor{}): "altered",
	}
	for index := len(cursorPrefix); index < len(text); index++ {
		causes[text[:index]] = "truncated"
		causes[text[:index]+string(text[index]^1)+text[index+1:]] = "altered"
	}
	for invalid, cause := range causes {
		if _, err := scope.parseCursor(invalid); err == nil || status.GetCode(err) != status.InvalidArgument || !strings.Contains(err.Error(), cause) {
			t.Errorf("for %q, expected the status 400 with %q, actual %v", invalid, cause, err)
		}
	}
}
