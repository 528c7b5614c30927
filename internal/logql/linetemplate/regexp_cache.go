package linetemplate

import (
	"strings"
	"sync"
)

// maxCachedRegexpSize bounds the elements of all cached patterns, which then take about 10 MiB.
const maxCachedRegexpSize = 4 * maxRegexpSize

// sharedRegexps serves all executors of the process, since a rule or a query may have many, and no reservation covers their patterns.
var sharedRegexps regexpCache

// regexpCache is safe for concurrent use.
type regexpCache struct {
	// byPattern holds values of sizedRegexp. It changes only under mutex.
	byPattern sync.Map
	mutex     sync.Mutex
	size      int
}

// getRegexp panics if pattern is invalid.
func (c *regexpCache) getRegexp(pattern string) sizedRegexp {
	const entryOverheadSize = 16
	if cached, isCached := c.byPattern.Load(pattern); isCached {
		return cached.(sizedRegexp)
	}
	// The pattern may be a part of a much longer text.
	ownPattern := strings.Clone(pattern)
	compiled, err := compileRegexp(ownPattern)
	if err != nil {
		panic(err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := compiled.size + entryOverheadSize + len(pattern)/entryOverheadSize
	if c.size += size; c.size > maxCachedRegexpSize {
		c.byPattern.Clear()
		c.size = size
	}
	c.byPattern.Store(ownPattern, compiled)
	return compiled
}
