package pipeline

import "ringlog/internal/logql/linetemplate"

// CallsNow reports whether a template of p calls now.
func (p *Pipeline) CallsNow() bool { return len(p.listClockTemplates()) > 0 }

// SetCurrentTime makes currentTime, in Unix nanoseconds, the result of now. It is the last step of the compilation of p.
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
