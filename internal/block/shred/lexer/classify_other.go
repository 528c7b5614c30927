//go:build !amd64 || purego

package lexer

func classifyBytes(bitmaps, data []byte) { classifyBytesPortable(bitmaps, data) }
