package main

// These packages register the schemes azblob and gs of --bucket.
import (
	_ "ringlog/internal/bucket/azure"
	_ "ringlog/internal/bucket/gcs"
)
