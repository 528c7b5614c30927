package push

import (
	"strings"

	"ringlog/internal/model"
)

// wordUsage says where, outside a level field, a level name counts as a level. Many names are also ordinary words.
type wordUsage uint8

const (
	// usedAnywhere is for names that rarely mean anything else.
	usedAnywhere wordUsage = iota
	// usedIfMarked needs uppercase or a tag: SEVERE, [notice], panic:.
	usedIfMarked
	// usedIfUppercaseTag needs both: LOG:, [CONFIG].
	usedIfUppercaseTag
	usedInFieldsOnly
)

type levelName struct {
	lowercase string
	level     model.Level
	usage     wordUsage
}

const maxLevelWordBytes = len("informational")

// levelNames holds, by the low five bits of their first letter, the names that syslog and the common logging libraries
// of Go, Java, .NET, Node.js, PHP and Python use, and those of MySQL and PostgreSQL. Origins depend on them: see origin_level.go.
var levelNames = func() (byInitial [32][]levelName) {
	namesByUsage := [model.LevelCount][usedInFieldsOnly + 1]string{
		model.LevelTrace:    {"trace trc trce", "finer finest verbose vrb silly", "trac", "t v trace1 trace2 trace3 trace4 trace5 trace6 trace7 trace8"},
		model.LevelDebug:    {"debug dbg dbug debug1 debug2 debug3 debug4 debug5", "fine debu", "config", "d"},
		model.LevelInfo:     {"info", "inf information informational notice note", "log success", "i http"},
		model.LevelWarn:     {"warn warning wrn", "", "", "w"},
		model.LevelError:    {"error err", "severe erro eror", "", "e fail"},
		model.LevelCritical: {"critical crit dpanic", "alert", "", "c"},
		model.LevelFatal:    {"fatal emerg", "emergency panic fata ftl pani", "pnc", "f"},
	}
	for level, lists := range namesByUsage {
		for usage, list := range lists {
			for name := range strings.FieldsSeq(list) {
				byInitial[name[0]%32] = append(byInitial[name[0]%32], levelName{name, model.Level(level), wordUsage(usage)})
			}
		}
	}
	return byInitial
}()

// findLevelName returns the name that word spells, in any case, or nil.
func findLevelName(word string) *levelName {
	if word == "" {
		return nil
	}
	names := levelNames[word[0]%32]
	for i := range names {
		if equalsLowercase(word, names[i].lowercase) {
			return &names[i]
		}
	}
	return nil
}

func equalsLowercase(word, lowercase string) bool {
	if len(word) != len(lowercase) {
		return false
	}
	for i := range len(word) {
		if word[i]|caseBit != lowercase[i] {
			return false
		}
	}
	return true
}

// parseLevel returns the level that word names, in any case, or noLevel.
func parseLevel(word string) model.Level {
	if name := findLevelName(word); name != nil {
		return name.level
	}
	return noLevel
}

// getLevelWord returns the run of word bytes at the start of text, cut one byte after the longest level word.
func getLevelWord(text string) string {
	length := 0
	for length < len(text) && length <= maxLevelWordBytes && isWordByte[text[length]] {
		length++
	}
	return text[:length]
}
