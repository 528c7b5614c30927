package push

// isWordByte holds the bytes that may appear in a name: a-z, A-Z, 0-9 and _.
var isWordByte = func() (table [256]bool) {
	for _, character := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_" {
		table[character] = true
	}
	return table
}()

func isDigit(character byte) bool { return character-'0' <= 9 }

func isSpace(character byte) bool {
	return character <= ' ' && (character == ' ' || character == '\n' || character == '\t' || character == '\r')
}

func skipSpace[Text string | []byte](text Text) Text {
	for len(text) > 0 && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// caseBit is set in a lowercase ASCII letter and clear in its uppercase form.
const caseBit = 'a' - 'A'
