package tenant

import (
	"reflect"
	"testing"

	"ringlog/internal/bucket/buckettest"
)

func TestImportedCopyEqualsTheOriginal(t *testing.T) {
	original, _ := createSettings(t, AuthToken)
	importer := NewRegistry(buckettest.NewMemory())
	importCopy := func() (transfer Transfer) {
		requireNoError(t, importer.ImportCopy(func(request TransferRequest) (_ Transfer, err error) {
			transfer, err = original.ExportCopy(request)
			return transfer, err
		}))
		return transfer
	}
	older := importCopy()
	createToken(t, original.Registry)
	checkEqual(t, 1, len(importCopy().Pages))
	_ = importer.ImportCopy(func(TransferRequest) (Transfer, error) { return older, nil })

	expected := NewRegistry(original.bucket)
	requireNoError(t, expected.Refresh(t.Context()))
	checkEqual(t, true, reflect.DeepEqual(expected.content.Load(), importer.content.Load()))
}
