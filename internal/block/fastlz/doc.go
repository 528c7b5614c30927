// Package fastlz compresses text to MinLZ SIMD blocks, which minlz.Decode reads. SPEC_SIMD.md and SPEC_PIVCO.md of
// github.com/minio/minlz specify the format.
//
// A general LZ encoder decides at each byte whether a match starts there, and spends most of its time on mispredicted
// branches. This one looks for matches only at word boundaries, in passes without data-dependent branches (matcher_amd64.go).
// It needs AVX-512, and declines data without words. The caller then uses minlz.Encode.
package fastlz
