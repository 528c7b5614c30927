package model

import "github.com/zeebo/xxh3"

// ServiceFilter is a Bloom filter of values of ServiceNameLabel. The zero value says nothing about them.
type ServiceFilter uint64

// NewServiceFilter returns the filter of the service of key. The union of filters is their bitwise OR.
func NewServiceFilter(key StreamKey) ServiceFilter {
	service, _ := cutKeyField(key)
	hash := xxh3.Hash(service)
	return 1<<(hash%64) | 1<<(hash/64%64)
}

// MayContain returns false only if f was built without the service of the filter required.
func (f ServiceFilter) MayContain(required ServiceFilter) bool {
	return f == 0 || f&required == required
}
