package transport

import "ringlog/internal/model"

// Every reply carries its server's load report, in the bytes of the header that hold a request's timeout. A caller thus knows the
// load of the nodes that it uses without any further message. Package peer defines the content.

// SetLoadReport sets the report of later replies. 0 means none.
func (s *Server) SetLoadReport(report uint32) { s.loadReport.Store(report) }

// SetLoadObserver makes the client call observe with each report that differs from the previous one on its connection. observe
// must not block.
func (c *Client) SetLoadObserver(observe func(peer model.Peer, report uint32)) {
	c.loadObserver.Store(&observe)
}

func (l *link) receiveLoadReport(report uint32) {
	if observe := l.client.loadObserver.Load(); observe != nil && report != 0 && report != l.loadReport {
		l.loadReport = report
		(*observe)(l.peer, report)
	}
}
