package workload

import (
	"fmt"
	"strings"
	"time"
)

const (
	alphanumerics = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	frameCount    = 600
)

func newKindWriter(kind valueKind) func(*textWriter) {
	return func(t *textWriter) { t.writeValue(kind) }
}

func newChoiceWriter(choices ...string) func(*textWriter) {
	return func(t *textWriter) { t.writeChoice("", choices) }
}

func newNumberWriter(minimum, count int) func(*textWriter) {
	return func(t *textWriter) { t.writeNumber("", minimum+t.source.drawSkewed(count)) }
}

// newTimeWriter writes the application's time, which is up to 2 ms before the timestamp that the agent assigns.
func newTimeWriter(timeLayout string) func(*textWriter) {
	return func(t *textWriter) {
		t.text = time.Unix(0, t.drawApplicationTime()).UTC().AppendFormat(t.text, timeLayout)
	}
}

func (t *textWriter) drawApplicationTime() int64 {
	return t.line.Timestamp - int64(t.source.drawSkewed(2e6))
}

// valueWriters defines the placeholders of a template.
var valueWriters = map[string]func(*textWriter){
	// These are properties of the Line, so that answers can be computed without the text.
	"request":  func(t *textWriter) { t.text = appendHex(t.text, t.line.requestID, requestIDLength) },
	"trace":    func(t *textWriter) { t.text = t.line.appendTraceID(t.text) },
	"order":    func(t *textWriter) { t.text = t.line.appendOrderID(t.text) },
	"event":    func(t *textWriter) { t.text = t.line.appendEventID(t.text) },
	"duration": func(t *textWriter) { t.writeNumber("", t.line.GetDuration()) },
	"size":     func(t *textWriter) { t.writeNumber("", t.line.GetSize()) },
	"method":   func(t *textWriter) { t.writeText(t.line.GetMethod()) },
	"region":   func(t *textWriter) { t.writeText(t.line.GetRegion()) },

	"query":      func(t *textWriter) { t.queryOffset = len(t.text) },
	"time":       func(t *textWriter) { t.writeTime(t.drawApplicationTime()) },
	"time_nano":  newTimeWriter(time.RFC3339Nano),
	"time_java":  newTimeWriter("2006-01-02 15:04:05.000"),
	"time_clf":   newTimeWriter("02/Jan/2006:15:04:05 -0700"),
	"time_epoch": func(t *textWriter) { t.writeNumber("", int(t.drawApplicationTime()/1e6)) },
	"time_past": func(t *textWriter) {
		seconds := t.line.Timestamp/1e9 - int64(t.source.drawSkewed(90*86400))
		t.text = time.Unix(seconds, 0).UTC().AppendFormat(t.text, time.RFC3339)
	},

	"path":     newKindWriter(valuePath),
	"latency":  newKindWriter(valueLatency),
	"address":  newKindWriter(valueAddress),
	"user":     newKindWriter(valueUser),
	"span":     newKindWriter(valueSpanID),
	"uuid":     newKindWriter(valueUUID),
	"caller":   newKindWriter(valueCaller),
	"agent":    newKindWriter(valueUserAgent),
	"sentence": newKindWriter(valueSentence),
	"digest":   func(t *textWriter) { t.writeHex("", 8) },
	"token":    (*textWriter).writeToken,
	"frames":   (*textWriter).writeFrames,
	"price": func(t *textWriter) {
		t.writeNumber("", 1+t.source.drawSkewed(800))
		t.writeChoice(".", priceFractions)
	},
	"sku": func(t *textWriter) {
		product := mixBits(uint64(1 + t.source.drawSkewed(200_000)))
		t.text = append(t.text, 'A'+byte(product%26), 'A'+byte(product>>8%26))
		t.writeNumber("-", 10_000+int(product>>16%90_000))
	},

	"digit":  newNumberWriter(1, 9),
	"count":  newNumberWriter(1, 500),
	"number": newNumberWriter(1, 5000),
	"id":     newNumberWriter(1000, 90_000_000),
	"port":   func(t *textWriter) { t.writeNumber("", 32768+t.source.drawUniform(28232)) },

	"word":      newChoiceWriter(words...),
	"resource":  newChoiceWriter(resources...),
	"operation": newChoiceWriter(operations...),
	"service":   newChoiceWriter(serviceNames...),
	"boolean":   newChoiceWriter("false", "true"),
	"currency":  newChoiceWriter("USD", "EUR", "GBP", "JPY", "BRL", "INR", "CAD"),
	"country":   newChoiceWriter("US", "DE", "GB", "FR", "IN", "BR", "JP", "CA", "AU", "MX", "PL", "NG"),
	"locale":    newChoiceWriter("en-US", "en-GB", "de-DE", "fr-FR", "pt-BR", "ja-JP", "es-MX"),
	"state":     newChoiceWriter("active", "pending", "shipped", "settled", "cancelled", "refunded", "on_hold"),
	"name": newChoiceWriter(strings.Fields(`maria james wei aisha olga juan yuki amir emma noah priya lucas chen fatima
		smith garcia mueller kowalski tanaka okafor silva nguyen patel rossi dubois ivanov`)...),
	"exception": newChoiceWriter("java.lang.IllegalStateException", "java.io.IOException", "java.sql.SQLTransientException",
		"java.util.concurrent.CompletionException", "java.lang.NullPointerException", "io.grpc.StatusRuntimeException"),
}

var priceFractions = []string{"99", "00", "50", "95", "49", "25", "90", "75", "10", "37"}

// writeToken writes 20 random letters and digits, as in a cursor or a signature.
func (t *textWriter) writeToken() {
	for range 2 {
		bits := t.source.drawBits()
		for range 10 {
			t.text = append(t.text, alphanumerics[bits%uint64(len(alphanumerics))])
			bits /= uint64(len(alphanumerics))
		}
	}
}

// writeFrames writes one to three stack frames that call each other.
func (t *textWriter) writeFrames() {
	first := t.source.drawUniform(frameCount)
	for index := range 1 + t.source.drawUniform(3) {
		t.writeText(frames[(first+index)%frameCount])
	}
}

var frames = func() (texts [frameCount]string) {
	packages := strings.Fields(`com.example.shop com.example.platform org.springframework.web.servlet io.netty.channel
		org.hibernate.engine.spi org.apache.catalina.core java.util.concurrent io.grpc.internal reactor.core.publisher
		com.zaxxer.hikari.pool org.apache.kafka.clients com.fasterxml.jackson.databind`)
	roles := strings.Fields("Service Controller Repository Filter Interceptor Executor Factory Adapter Mapper Proxy Client")
	verbs := strings.Fields("handle invoke process load find apply execute resolve read write dispatch build convert")
	source := random(frameCount)
	drawAny := func(choices []string) string { return choices[source.drawUniform(len(choices))] }
	drawNoun := func() string {
		word := drawAny(words)
		return strings.ToUpper(word[:1]) + word[1:]
	}
	for index := range texts {
		class := drawNoun() + drawNoun() + drawAny(roles)
		texts[index] = fmt.Sprintf("\n\tat %s.%s.%s.%s%s(%s.java:%d)", drawAny(packages), drawAny(resources), class,
			drawAny(verbs), drawNoun(), class, 20+source.drawSkewed(1500))
	}
	return texts
}()
