package textsearch

// SubexpNames is that of package regexp.
func (r *Regexp) SubexpNames() []string { return r.getExpression().SubexpNames() }
