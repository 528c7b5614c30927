package httpserver

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const certificateReloadInterval = time.Second

// certificateLoader follows the files of a certificate and its key, which a renewal replaces one after the other.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	lastAttempt time.Time
	isFailing   bool
}

func (l *certificateLoader) loadCertificate() error {
	l.lastAttempt = time.Now()
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load --tls-cert-file %q and --tls-key-file %q: %w", l.certificateFile, l.keyFile, err)
	}
	l.certificate = &certificate
	return nil
}

// getCertificate returns the last valid content of the files.
func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.lastAttempt) >= certificateReloadInterval {
		err := l.loadCertificate()
		if err != nil && !l.isFailing {
			l.logger.Warn("the previous certificate stays in use", "error", err)
		}
		l.isFailing = err != nil
	}
	return l.certificate, nil
}
