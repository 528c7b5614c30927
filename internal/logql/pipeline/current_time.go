package pipeline

import "ringlog/internal/logql/linetemplate"

// ReadsClock reports whether a template of p calls now, so that its results can differ between evaluations.
func (p *Pipeline) ReadsClock() bool { return len(p.listClockTemplates()) > 0 }

// SetCurrentTime makes currentTime, in Unix nanoseconds, the result of now. With 0, each call reads the clock. If ReadsClock is
// true, p must not be in use.
func (p *Pipeline) SetCurrentTime(currentTime int64) {
	for _, template := range p.listClockTemplates() {
		template.CurrentTime = currentTime
	}
}

func (p *Pipeline) listClockTemplates() (templates []*linetemplate.Template) {
	for _, compiled := range p.stages {
		for _, template := range compiled.templates {
			if template != nil && template.Inputs().Clock {
				templates = append(templates, template)
			}
		}
	}
	return templates
}
