package tail

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"strconv"
	"strings"

	"ringlog/internal/status"
)

// cursorPrefix names the kind and the version of a cursor's text. The rest is a scopedCursor and its CRC-32, in base64url.
const cursorPrefix = "tail1."

// cursorScope holds the checksums of what a cursor is valid for. It detects mistakes, and grants nothing: a resume reads only
// the tenant of its own request.
type cursorScope struct{ Cluster, Tenant, Query uint32 }

type scopedCursor struct {
	Scope  cursorScope
	Cursor Cursor
}

func newCursorScope(clusterID string, request *Request) cursorScope {
	hashText := func(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }
	return cursorScope{hashText(clusterID), hashText(request.Tenant), hashText(request.Query.String())}
}

func (s cursorScope) formatCursor(cursor Cursor) string {
	data, _ := binary.Append(nil, binary.LittleEndian, scopedCursor{s, cursor}) // It fails only for a type of variable size.
	return cursorPrefix + base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// parseCursor returns the cursor of text, which must be a result of s.formatCursor.
func (s cursorScope) parseCursor(text string) (Cursor, error) {
	var parsed scopedCursor
	encoded, hasPrefix := strings.CutPrefix(text, cursorPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &parsed)
	}
	var cause string
	switch _, numberError := strconv.ParseFloat(text, 64); {
	case numberError == nil:
		cause = "is a number, which cannot resume a tail"
	case !hasPrefix:
		cause = "is not the cursor of a tail of this release"
	case err != nil || parsed.Scope.formatCursor(parsed.Cursor) != text || parsed.Cursor.Position <= 0:
		cause = "is a truncated or altered cursor"
	case parsed.Scope.Cluster != s.Cluster:
		cause = "is a cursor of another cluster"
	case parsed.Scope.Tenant != s.Tenant:
		cause = "is a cursor of another tenant"
	case parsed.Scope.Query != s.Query:
		cause = "is a cursor of another query"
	default:
		return parsed.Cursor, nil
	}
	return Cursor{}, status.Errorf(status.InvalidArgument,
		`resume_from %s; pass the field "cursor" of this tail's last frame, or 0 for a new tail`, cause)
}
