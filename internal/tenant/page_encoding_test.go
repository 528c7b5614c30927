package tenant

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket/document"
)

// FuzzPageDecodesAsPlainJSON compares decodePage, from any earlier version of the page, with a JSON decoder.
func FuzzPageDecodesAsPlainJSON(f *testing.F) {
	for seed, text := range []string{"", overridesStart, tokensStart, tokensEnd + ",\n", `":{"`} {
		f.Add(uint64(seed), text)
	}
	f.Fuzz(func(t *testing.T, seed uint64, description string) {
		random, versions := rand.New(rand.NewPCG(seed, 0)), []page{{}}
		formatPage := func(p *page) string {
			encoded, err := json.Marshal(p)
			requireNoError(t, err)
			return string(encoded)
		}
		var content registryContent
		for version := range uint64(30) {
			change := transaction{registryContent: content}
			edited := change.editPage(0)
			for range 8 {
				// Some seeds leave one of the two sections empty.
				switch id := fmt.Sprint("a'", random.IntN(40)); min(random.Uint64N(4), 2+seed%2) {
				case 0:
					delete(edited.Overrides, id)
					delete(edited.Tokens, id)
				case 1, 2:
					if seed%4 == 0 {
						edited.Overrides[id] = Overrides{MaxLineBytes: Quantity(random.IntN(3))}
					} else {
						edited.Tokens[id] = storedToken{Token{ID: id, Revoked: time.Unix(random.Int64N(2), 0).UTC(), Description: strings.ToValidUTF8(description, "")}, []byte{byte(random.IntN(2))}}
					}
				default:
					edited.Overrides[id], edited.Lifecycles[id] = Overrides{Retention: day}, Lifecycle{State: StateSuspended}
				}
			}
			edited.header = header{formatVersion, version}
			data, err := encodePage(edited, &versions[random.IntN(len(versions))])
			requireNoError(t, err)
			plain, decoded := page{}, versions[random.IntN(len(versions))]
			requireNoError(t, errors.Join(decodeObject("key", data, &plain), decodePage("key", data, &decoded)))
			checkEqual(t, formatPage(edited), formatPage(&plain))
			checkEqual(t, formatPage(edited), formatPage(&decoded))
			checkEqual(t, len(edited.Overrides)+len(edited.Tokens) >= minLargePageEntries, decoded.encoded != "")
			versions, content = append(versions, decoded), change.registryContent

			data[random.IntN(len(data))] ^= 1
			if err := decodePage("key", data, &decoded); !errors.Is(err, document.ErrDamaged) {
				t.Fatalf("a corrupt page returned %v", err)
			}
		}
	})
}
