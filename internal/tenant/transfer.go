package tenant

import (
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

// TransferRequest asks a peer for its copy of the settings.
type TransferRequest struct {
	// PageKeys holds, by index, the keys of the pages that the sender has.
	PageKeys []string `cbor:"1,keyasint"`
}

// Transfer is one committed version of the settings, without the pages that a TransferRequest names.
type Transfer struct {
	// Root and Pages are encoded as in the bucket. RootETag and RootHash are those of the stored root.
	Root     []byte         `cbor:"1,keyasint"`
	RootETag bucket.ETag    `cbor:"2,keyasint"`
	RootHash uint64         `cbor:"3,keyasint"`
	Pages    map[int][]byte `cbor:"4,keyasint,omitempty"`
}

// ExportCopy answers the request of a peer's ImportCopy.
func (r *Registry) ExportCopy(request TransferRequest) (Transfer, error) {
	if len(request.PageKeys) != pageCount {
		return Transfer{}, fmt.Errorf("the request has %d page keys, expected %d", len(request.PageKeys), pageCount)
	}
	content := r.content.Load()
	encodedRoot, err := encodeObject(content.root.Value)
	transfer := Transfer{Root: encodedRoot, RootETag: content.root.ETag, RootHash: content.root.Hash, Pages: map[int][]byte{}}
	for index, reference := range content.root.Value.Pages {
		if err == nil && reference.Key != "" && reference.Key != request.PageKeys[index] {
			transfer.Pages[index], err = encodePage(new(content.pages[index]), &page{})
		}
	}
	return transfer, err
}

// ImportCopy adopts the copy of the peer that fetch calls, unless it is older than this one. It does not use the bucket.
func (r *Registry) ImportCopy(fetch func(TransferRequest) (Transfer, error)) error {
	previous := r.content.Load()
	var request TransferRequest
	for _, reference := range previous.root.Value.Pages {
		request.PageKeys = append(request.PageKeys, reference.Key)
	}
	transfer, err := fetch(request)
	if err != nil {
		return err
	}
	value, version, err := rootCodec.Decode(transfer.Root)
	if err != nil {
		return err
	}
	content := &registryContent{root: document.Snapshot[root]{Value: value, Version: version, ETag: transfer.RootETag, Hash: transfer.RootHash}}
	for index, reference := range value.Pages {
		if reference.Key == request.PageKeys[index] {
			content.pages[index] = previous.pages[index]
		} else if reference.Key != "" {
			content.pages[index] = previous.pages[index]
			if err := decodePage(reference.Key, transfer.Pages[index], &content.pages[index]); err != nil {
				return err
			}
		}
	}
	r.advanceContent(content)
	return nil
}
