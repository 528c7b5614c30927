package compactor

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/publish"
)

func TestMessageFormats(t *testing.T) {
	goldentest.RequireMessage[Task](t, "task.cbor")
	goldentest.RequireMessage[merge.Part](t, "merge_part.cbor")
	goldentest.RequireMessage[merge.Output](t, "merge_output.cbor")
	goldentest.RequireMessage[publish.Offer](t, "offer.cbor")
	goldentest.RequireMessage[publish.OfferResult](t, "offer_result.cbor")
}
