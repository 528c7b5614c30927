//go:build !purego

package fastlz

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/minio/minlz"
	"golang.org/x/sys/unix"
)

func requireAVX512(t testing.TB) {
	if !hasAVX512 {
		t.Skip("the processor lacks AVX-512")
	}
}

// mapGuardedMemory returns memory for the largest block, between two pages whose access is a fault.
func mapGuardedMemory(t testing.TB) []byte {
	memory, err := unix.Mmap(-1, 0, minlz.MaxBlockSize+2*os.Getpagesize(), unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	usable := memory[os.Getpagesize():][:minlz.MaxBlockSize]
	if err := unix.Mprotect(usable, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return usable
}

// checkRoundTrip encodes data at both ends of guarded. It returns the size of the block, which is 0 if Encode declines data.
func checkRoundTrip(t *testing.T, guarded, data []byte) int {
	t.Helper()
	block := Encode(nil, append(guarded[:0], data...))
	if repeated := Encode(nil, append(guarded[len(guarded)-len(data):][:0], data...)); !bytes.Equal(block, repeated) {
		t.Fatalf("two encodings of the same %d bytes differ, and have %d and %d bytes", len(data), len(block), len(repeated))
	}
	if block == nil {
		return 0
	}
	if decoded, err := minlz.Decode(nil, block); err != nil || !bytes.Equal(decoded, data) {
		t.Fatalf("the block of %d bytes decodes to %d other bytes, with error %v", len(data), len(decoded), err)
	}
	return len(block)
}

// generateText returns literals and copies, whose alphabet, lengths and offsets have random distributions.
func generateText(random *rand.Rand, size int) []byte {
	alphabet := []byte("a ,1")
	for range random.IntN(1 << random.IntN(11)) {
		alphabet = append(alphabet, byte(random.Uint32()))
	}
	drawLength := func(maxBits int) int { return 1 + random.IntN(1<<random.IntN(maxBits+1)) }
	literalBits, copyBits, isSkewed, fixedLength := random.IntN(12), random.IntN(15), random.IntN(2) == 0, max(random.IntN(1500)-1200, 0)
	text := make([]byte, 0, size)
	for len(text) < size {
		for range drawLength(literalBits) {
			index := random.IntN(len(alphabet))
			for isSkewed && random.IntN(4) > 0 {
				index /= 2
			}
			text = append(text, alphabet[index])
		}
		offset, length := min(drawLength(23), len(text)), drawLength(copyBits)
		if fixedLength > 0 {
			length = fixedLength
		}
		for range length {
			text = append(text, text[len(text)-offset])
		}
	}
	return text[:size]
}

func generateLines(random *rand.Rand, size int, payload func() string) (text []byte) {
	for len(text) < size {
		text = fmt.Appendf(text, `{"level":"info","message":"request completed in %dms","id":"%016x","payload":"%s"}`, random.IntN(900), random.Uint64(), payload())
	}
	return text
}

func TestBlocksDecodeToTheirInput(t *testing.T) {
	requireAVX512(t)
	const textCount = 600
	guarded, random, encodedCount := mapGuardedMemory(t), rand.New(rand.NewPCG(1, 2)), 0
	for index := range textCount {
		size := random.IntN(256 << random.IntN(11))
		if index < 3 {
			size = minlz.MaxBlockSize
		}
		encodedCount += min(checkRoundTrip(t, guarded, generateText(random, size)), 1)
	}
	if encodedCount < textCount/4 {
		t.Errorf("only %d of %d texts were encoded", encodedCount, textCount)
	}
}

func TestBlocksAreAboutAsSmallAsThoseOfMinLZ(t *testing.T) {
	requireAVX512(t)
	source := rand.NewChaCha8([32]byte{})
	guarded, random := mapGuardedMemory(t), rand.New(source)
	for name, payload := range map[string]func() string{
		"empty": func() string { return "" },
		"Chinese": func() string {
			return []string{"用户登录成功", "订单已经创建", "连接数据库超时"}[random.IntN(3)]
		},
		"Base64": func() string {
			data := make([]byte, 600)
			_, _ = source.Read(data)
			return base64.StdEncoding.EncodeToString(data)
		},
	} {
		text := generateLines(random, 128<<10, payload)
		reference, _ := minlz.Encode(nil, text, minlz.LevelFastestSIMD)
		if size := checkRoundTrip(t, guarded, text); size == 0 || size*100 > len(reference)*105 {
			t.Errorf("the block of lines with a %s payload has %d bytes, and that of MinLZ %d", name, size, len(reference))
		}
	}
}

func TestRepetitionsWithoutWordsAreCompressedOrDeclined(t *testing.T) {
	lines := generateLines(rand.New(rand.NewPCG(1, 2)), 32<<10, func() string { return "" })
	for _, unit := range []string{"x", "0,", "\x00\x01\x02"} {
		if block := Encode(nil, bytes.Join([][]byte{lines, lines}, bytes.Repeat([]byte(unit), 200_000))); len(block) > len(lines)/4 {
			t.Errorf("a text with repetitions of %q was encoded to %d bytes", unit, len(block))
		}
	}
}

func FuzzEncode(f *testing.F) {
	requireAVX512(f)
	guarded := mapGuardedMemory(f)
	f.Add([]byte("level=info message=done"), uint64(1), uint16(5000))
	f.Fuzz(func(t *testing.T, part []byte, seed uint64, size uint16) {
		checkRoundTrip(t, guarded, bytes.Join([][]byte{part, part}, generateText(rand.New(rand.NewPCG(seed, 0)), int(size)<<(seed%4))))
	})
}
