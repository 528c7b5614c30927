package plan

// GetCurrentTime returns the cluster's time, in Unix nanoseconds.
func (c *Coordinator) GetCurrentTime() int64 { return c.config.Clock.Now().UnixNano() }
