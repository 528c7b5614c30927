package workload

import (
	"fmt"
	"strconv"
	"strings"

	"ringlog/internal/model"
)

// commonWeight is the weight of an event that 1% of the lines report.
const commonWeight = 10

// EventCount bounds Line.GetEventIndex.
const EventCount = len(variedEvents)

// variedEvents are the events of ContentVaried and ContentWide. Here unit is a template that follows message.
var variedEvents = [...]event{
	{250, model.LevelInfo, 200, "request completed", ""},
	{90, model.LevelInfo, 200, "served from cache with age ", "<number>s"},
	{70, model.LevelInfo, 201, "created ", "<resource>/<id> for <user>"},
	{60, model.LevelInfo, 200, "query returned ", "<count> rows in <latency>ms"},
	{50, model.LevelInfo, 204, "published to topic ", "<resource>.<operation> partition <digit> offset <id>"},
	{40, model.LevelInfo, 304, "resource not modified", ""},
	{40, model.LevelInfo, 200, "charged ", "<price> <currency> to account <id>"},
	{30, model.LevelInfo, 302, "session refreshed for ", "<name>.<name><count>@example.com"},
	{30, model.LevelInfo, 202, "enqueued job ", "<uuid> with priority <digit>"},
	{70, model.LevelDebug, 200, "acquired connection from pool in ", "<number>us (<digit> idle)"},
	{50, model.LevelDebug, 200, "feature flag ", "<word>_<word> evaluated to <boolean>"},
	{30, model.LevelDebug, 200, "resolved ", "<service>.svc.cluster.local to <address>"},
	{40, model.LevelWarn, 404, "no such object: ", "<resource>/<id>"},
	{25, model.LevelWarn, 401, "access token expired at ", "<time_past>"},
	{20, model.LevelWarn, 200, "slow query took ", "<number>ms"},
	{14, model.LevelWarn, 429, "rate limit exceeded, retry in ", "<number>ms"},
	{15, model.LevelError, 504, timeoutMessage, "<number>ms calling <service>"},
	{12, model.LevelError, 500, "transaction aborted: deadlock detected", " on <resource>"},
	{8, model.LevelError, 500, "unhandled exception in handler", ""},
	{commonWeight, model.LevelError, 502, resetMessage, " <address>:<port>"},
	{commonWeight, model.LevelError, 503, "circuit breaker is open", " for <service>"},
	{commonWeight, model.LevelError, 504, "context deadline exceeded", ""},
	{commonWeight, model.LevelError, 502, "ECONNREFUSED", " <address>:8080"},
	{commonWeight, model.LevelWarn, 402, "card declined", " by issuer, code <count>"},
	{commonWeight, model.LevelWarn, 409, "optimistic lock conflict", " at version <count>"},
	{commonWeight, model.LevelWarn, 422, "insufficient stock", " of <sku>"},
	{commonWeight, model.LevelInfo, 200, "falling back to secondary", " after <digit> attempts"},
}

// fieldPool holds the optional fields of a line, as name=value. A value in quotes is a string in JSON.
var fieldPool = strings.Fields(`path="<path>" client_ip="<address>" user_id="<user>" span_id="<span>" caller="<caller>"
	user_agent="<agent>" session="<uuid>" peer="<address>:<port>" attempt=<digit> cached=<boolean> queue_ms=<latency>
	db_ms=<latency> rows=<count> account_id=<id> country="<country>" locale="<locale>" currency="<currency>" amount=<price>
	state="<state>" upstream="<service>" component="<word>" action="<operation>" table="<resource>" shard=<count>
	version="2.<digit>.<digit>" etag="<digest>" sku="<sku>" quantity=<digit> offset=<id> partition=<digit> retryable=<boolean>
	email="<name>.<name><count>@example.com" created_at="<time_past>" note="<sentence>" cursor="<token>" pool_size=<count>
	thread="worker-<count>" experiment="<word>_<digit>" sampled=<boolean> protocol="HTTP/1.1" scheme="https" ttl=<number>
	topic="<resource>.<operation>" host="<service>.example.com" tls_version="1.3" bytes_in=<number> plan="<word>"
	referer="https://www.example.com/<resource>/<id>" cache_key="<resource>:<id>" goroutines=<number> heap_mb=<number>
	authenticated=<boolean> role="<word>" lag_ms=<latency> score=0.<number> parent_id="<span>"`)

// syntax describes the lines of one format.
type syntax struct {
	// Each service uses one of heads, in which $level, $LEVEL, $message and $status stand for those of the event.
	heads []string
	// fieldFormat formats the name and the value of a field.
	fieldFormat, closing string
	lists                []*list
}

var variedSyntaxes = [...]syntax{
	formatJSON: {
		heads: []string{
			`{"ts":"<time>","level":"$level","msg":"$message","status":$status,"request_id":"<request>"`,
			`{"level":"$level","time":<time_epoch>,"request_id":"<request>","status":$status,"message":"$message"`,
			`{"@timestamp":"<time_nano>","severity":"$LEVEL","status":$status,"message":"$message","request_id":"<request>"`,
		},
		fieldFormat: `,"%s":%s`, closing: "}",
		lists: []*list{
			newList(`,"cart":{"currency":"<currency>","items":[`, ",", "]}", `{"sku":"<sku>","qty":<digit>,"price":<price>}`,
				`{"sku":"<sku>","qty":<digit>,"price":<price>,"discount":{"code":"<word><count>","percent":<digit>}}`,
				`{"sku":"<sku>","title":"<sentence>","tags":["<word>","<word>"],"gift":<boolean>}`),
			newList(`,"calls":[`, ",", "]", `{"service":"<service>","op":"<operation>","ms":<latency>}`,
				`{"service":"<service>","span":"<span>","ms":<latency>,"peer":{"ip":"<address>","port":<port>}}`,
				`{"db":{"table":"<resource>","rows":<count>},"ms":<latency>,"cause":null}`),
			newList(`,"result":{"page":{"size":<count>,"more":<boolean>},"ids":[`, ",", "]}", `<id>`),
			newList(`,"changes":[`, ",", "]", `{"field":"<word>","from":"<state>","to":"<state>"}`,
				`{"id":"<uuid>","at":"<time_past>","by":{"name":"<name>","roles":["<word>"]}}`,
				`{"field":"<word>","raw":"{\"<word>\":<number>,\"text\":\"<sentence>\"}"}`),
		},
	},
	formatLogfmt: {
		heads: []string{
			`ts=<time_nano> level=$level msg="$message" status=$status request_id=<request>`,
			`time="<time>" level=$LEVEL request_id=<request> status=$status msg="$message"`,
		},
		fieldFormat: " %s=%s",
		lists: []*list{
			newList(` sql="SELECT t.id, t.<word>, t.<word>_id FROM <resource> t WHERE `, " AND ", ` ORDER BY t.id LIMIT 100"`,
				`t.<word>_id = <id>`, `t.state = '<state>'`, `t.<word>_at >= '<time_past>'`, `t.<word> IN (<id>, <id>, <id>)`,
				`EXISTS (SELECT 1 FROM <resource> r WHERE r.<word>_id = t.id AND r.key = '<uuid>')`, `t.name LIKE '%<name>%'`),
			newList(` sql="INSERT INTO <resource> (id, sku, amount, state, note) VALUES `, ", ", `"`,
				`(<id>, '<sku>', <price>, '<state>', NULL)`, `(<id>, '<sku>', <price>, '<state>', '<sentence>')`),
			newList(` query="UPDATE \"<resource>\" SET `, ", ", ` WHERE id = $1"`, `\"<word>_<word>\" = $<count>`,
				`\"<word>_count\" = \"<word>_count\" + <digit>`, `\"<word>_at\" = COALESCE(\"<word>_at\", now())`),
		},
	},
	formatAccessLog: {
		heads: []string{
			`<address> - - [<time_clf>] "<method> <path><query> HTTP/1.1" $status <size> "$message" request_id=<request>`,
			`<address> - <user> [<time_clf>] "<method> <path><query> HTTP/2.0" $status <size> <latency> "$message" request_id=<request>`,
		},
		fieldFormat: " %s=%s",
		lists: []*list{
			newList("?", "&", "", `<word>=<word>`, `<word>Id=<id>`, `filter%5B<word>%5D=<state>`, `q=<word>+<word>+<name>`,
				`utm_campaign=<word>_<country>_<count>`, `cursor=<token>`, `sku=<sku>`, `sid=<uuid>`,
				`redirect=https%3A%2F%2F<service>.example.com%2F<resource>%2F<id>`),
		},
	},
	formatJava: {
		heads: []string{
			`<time_java> $LEVEL [http-nio-8080-exec-<count>] c.e.<resource>.Handler - $message status=$status request_id=<request>`,
			`<time> $LEVEL 1 --- [pool-<digit>-thread-<digit>] c.e.s.Worker : $message status=$status request_id=<request>`,
		},
		fieldFormat: " %s=%s",
		lists: []*list{
			newList("\n<exception>: <word> <id>", "", "", "<frames>"),
			newList("\n<exception>: <sentence>", "", "\n\t... 42 more", "<frames>", "<frames>", "<frames>",
				"\nCaused by: <exception>: <sentence><frames>"),
			newList(" payload=[", ", ", "]", "Item(id=<id>, sku=<sku>, price=<price>, state=<state>)",
				"Customer(id=<uuid>, name=<name>, country=<country>, since=<time_past>)"),
		},
	},
}

var variedFormats = []format{formatJSON, formatLogfmt, formatJava, formatAccessLog, formatJSON}

// newField returns the template of a field of fieldPool. Outside JSON, only text with spaces keeps its quotes.
func (s *syntax) newField(field string) template {
	name, value, _ := strings.Cut(field, "=")
	if s.closing == "" && value != `"<agent>"` && value != `"<sentence>"` {
		value = strings.Trim(value, `"`)
	}
	return compileTemplate(fmt.Sprintf(s.fieldFormat, name, value))
}

// newLayout returns the layout of e in service, without optional fields and list.
func (s *syntax) newLayout(service int, e *event) layout {
	level := e.level.String()
	replacer := strings.NewReplacer("$level", level, "$LEVEL", strings.ToUpper(level), "$message", e.message+e.unit,
		"$status", strconv.Itoa(e.status))
	result := layout{head: compileTemplate(replacer.Replace(s.heads[service%len(s.heads)])), closing: s.closing}
	if s.fieldFormat != "" {
		result.traceField = s.newField(`trace_id="<trace>"`)
		result.orderField = s.newField(`order="<order>"`)
	}
	return result
}

// newVariedLayout gives each service two fields of its own, and each of its events up to eight more and a list.
func newVariedLayout(service, eventIndex int) layout {
	s := &variedSyntaxes[variedFormats[service%len(variedFormats)]]
	result := s.newLayout(service, &variedEvents[eventIndex])
	source := random(mixBits(uint64(service*EventCount + eventIndex)))
	poolIndex := service * 7
	for fieldIndex := range 2 + source.drawSkewed(9) {
		result.fields = append(result.fields, s.newField(fieldPool[poolIndex%len(fieldPool)]))
		poolIndex++
		if fieldIndex > 0 {
			poolIndex += source.drawUniform(6) // too little to reach the first field again
		}
	}
	result.list = s.lists[source.drawUniform(len(s.lists))]
	return result
}
