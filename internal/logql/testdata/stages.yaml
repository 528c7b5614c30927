# Each case runs `stages` on `line` in the stream {app="a"}. `labels` lists the final labels, apart from app="a",
# detected_level and __error_details__. `output` is the final line if it differs. `dropped` says that there is no result.

# Reference examples 1 to 31.
- {line: 'disk Full', stages: '|= "full"', dropped: true}
- {line: 'disk Full', stages: '|~ "(?i)full" != "net"'}
- {line: 'beta', stages: '|= "alpha" or "beta"'}
- {line: 'beta', stages: '!= "alpha" or "beta"', dropped: true}
- {line: 'GET /a 200', stages: '|> "GET <_> 200"'}
- {line: 'GET /a 200 slow', stages: '|> "GET <_> 200"', dropped: true}
- {line: 'from 110.0.0.5 ok', stages: '|= ip("10.0.0.0/8")', dropped: true}
- {line: 'peer=10.2.3.4', stages: '| logfmt | peer = ip("10.0.0.0/8")', labels: {peer: 10.2.3.4}}
- {line: '{"a":{"b-c":1.50},"l":[1]}', stages: '| json', labels: {a_b_c: "1.50"}}
- {line: '{"app":"b","ok":true}', stages: '| json', labels: {app_extracted: b, ok: "true"}}
- {line: '{"l":[{"k":"v"}],"x":1}', stages: '| json p="l[0].k", l', labels: {p: v, l: '[{"k":"v"}]'}}
- {line: 'plain', stages: '| json', labels: {__error__: JSONParserErr}}
- {line: 'plain', stages: '| json | __error__=""', dropped: true}
- {line: 'n=1', stages: '| json | logfmt | drop __error__', labels: {n: "1"}}
- {line: 'm="x y" flag n=1 n=2', stages: '| logfmt', labels: {m: x y, n: "1"}}
- {line: 'flag n=1', stages: '| logfmt --keep-empty', labels: {flag: "", n: "1"}}
- {line: 'n=1 =x m=2', stages: '| logfmt --strict', labels: {n: "1", __error__: LogfmtParserErr}}
- {line: 'n=1 m=2', stages: '| logfmt k="m"', labels: {k: "2"}}
- {line: 'took 35ms', stages: '| regexp `(?P<n>\d+)ms`', labels: {n: "35"}}
- {line: 'PUT /x 201 a b', stages: '| pattern "<verb> <_> <code> <rest>"', labels: {verb: PUT, code: "201", rest: a b}}
- {line: '{"pod":"p","_entry":"hi"}', stages: '| unpack', output: hi, labels: {pod: p}}
- {line: 't=1500ms s=1KiB', stages: '| logfmt | t > 1s and s > 1KB', labels: {t: 1500ms, s: 1KiB}}
- {line: 'm=1', stages: '| logfmt | n != 5', dropped: true}
- {line: 'm=1', stages: '| logfmt | n != "5"', labels: {m: "1"}}
- {line: 'n=abc', stages: '| logfmt | n > 5', labels: {n: abc, __error__: LabelFilterErr}}
- {line: 'x=1 y=0 z=0', stages: '| logfmt | x=1 or y=1 and z=1', labels: {x: "1", y: "0", z: "0"}}
- line: 'u=bob ms=2500'
  stages: '| logfmt | line_format "{{upper .u}} {{div .ms 1000}}{{.none}}"'
  output: BOB 2
  labels: {u: bob, ms: "2500"}
- {line: 'u=bob', stages: '| logfmt | label_format v=u, w="{{.app}}!"', labels: {v: bob, w: a!}}
- {line: 'x=1 y=2', stages: '| logfmt | drop x, y="3"', labels: {y: "2"}}
- {line: 'x=1 y=2', stages: '| logfmt | keep x', labels: {x: "1"}, removes_app: true}
- {line: "\e[31mred \e[0m", stages: '| decolorize', output: "red "}

# Line filters.
- {line: 'foo', stages: '!= "test" != "foo" or "bar"', dropped: true}
- {line: 'bar', stages: '!= "test" != "foo" or "bar"', dropped: true}
- {line: 'other', stages: '!= "test" != "foo" or "bar"'}
- {line: 'bar', stages: '!= "test" |= "foo" or "bar" or "test"'}
- {line: 'test', stages: '!= "test" |= "foo" or "bar" or "test"', dropped: true}
- {line: 'ERROR two', stages: '|~ "(?i)error|exception"'}
- {line: 'an exception', stages: '|~ "(?i)error|exception"'}
- {line: 'fine', stages: '|~ "(?i)error|exception"', dropped: true}
- {line: 'Error one', stages: '|~ "(?i).*error.*"'}
- {line: "di\u017F\u212A", stages: '|~ "(?i)disk"'}
- {line: "a\nb", stages: '|~ "a.b"', dropped: true}
- {line: '', stages: '|= ``'}
- {line: 'x', stages: '!= ``', dropped: true}
- {line: 'GET  200', stages: '|> "GET <_> 200"', dropped: true}
- {line: 'GET /a 200 /b 200', stages: '|> "GET <_> 200"'}
- {line: 'a b', stages: '!> "<_> <_>"', dropped: true}
- {line: 'to 10.0.0.5:443.', stages: '|= ip("10.0.0.1-10.0.0.9")'}
- {line: 'version 10.0.0.5.1', stages: '|= ip("10.0.0.5")', dropped: true}
- {line: 'from 10.0.0.55', stages: '!= ip("10.0.0.5")'}
- {line: 'peer [2001:DB8::1]:80', stages: '|= ip("2001:db8::/32")'}
- {line: 'source:2001:db8::1: closed', stages: '|= ip("2001:db8::1")'}
- {line: 'm=new', stages: '| logfmt | line_format "{{.m}}" != "m="', output: new, labels: {m: new}}
- {line: "r\e[1med", stages: '| decolorize |= "red"', output: red}
- {line: "\e[31mERROR\e(B\e[m failed\e[2 q", stages: '| decolorize |= "ERROR failed"', output: ERROR failed}
- {line: "\e]8;;url\e\\link\e]8;;\a text", stages: '| decolorize', output: link text}
- {line: "\e]0;a \e\e[mb \e(x \e[1\e(", stages: '| decolorize', output: "\e]0;a \eb \e(x \e[1\e("}

# Parsers.
- {line: '{"a":"\u00e9\n\ud83d\ude00\ud83d","1x":-1e3,"é":null,"é.":0}', stages: '| json', labels: {a: "é\n😀\uFFFD", _1x: "-1e3", __: "0"}}
- {line: '{"a":1,"b":"cut', stages: '| json', labels: {a: "1", __error__: JSONParserErr}}
- {line: '{"a":1} x', stages: '| json', labels: {a: "1", __error__: JSONParserErr}}
- {line: '[1]', stages: '| json', labels: {__error__: JSONParserErr}}
- {line: '{"a":{"k-1":[0,{"b":2}]},"n":null}', stages: '| json x=`a["k-1"][1].b`, y="a.z", n', labels: {x: "2", y: "", n: ""}}
- {line: '{"s":"\u0035\u00300"}', stages: '| json | s="500"', labels: {s: "500"}}
- {line: '{"s":"a\/b"}', stages: '| json | s="a/b"', labels: {s: a/b}}
- {line: '{}', stages: '| json | app="a"'}
- {line: '{"__error__":"x"}', stages: '| json', labels: {__error___extracted: x}}
- {line: '{"t":"2"}', metadata: {t: "1", app: m}, stages: '| json | t_extracted="2"', labels: {t: "1", t_extracted: "2", app_extracted: m}}
- {line: '{}', metadata: {t: "1"}, stages: '| json | t="1"', labels: {t: "1"}}
- {line: 'a=b=c d="q\"" e= f="" g.h=1 i="open', stages: '| logfmt', labels: {a: b=c, d: 'q"', g_h: "1"}}
- {line: '{"pod":"p"}', stages: '| unpack'}
- {line: 'x', stages: '| unpack', labels: {__error__: JSONParserErr}}
- {line: 'none', stages: '| regexp `(?P<n>\d+)`'}
- {line: 'a b', stages: '| pattern "<x>:<y>"', labels: {x: a b}}
- {line: 'a b', stages: '| pattern "b<x>"'}

# Label filters and formatters.
- {line: 'x=ab', stages: '| logfmt | x=~"a"', dropped: true}
- {line: 'x=1 y=2', stages: '| logfmt | (x=2 or y=2), x<=1 y>=2', labels: {x: "1", y: "2"}}
- {line: 'duration=2h', stages: '| logfmt | duration < 1d', labels: {duration: 2h}}
- {line: 'p=bad', stages: '| logfmt | p != ip("::1")', labels: {p: bad}}
- {line: 'p=bad', stages: '| json | p = ip("::1")', labels: {__error__: JSONParserErr}}
- {line: 'n=x', stages: '| json | logfmt | n > 1', labels: {n: x, __error__: JSONParserErr}}
- {line: 'x', stages: '| detected_level="warn"'}
- {line: 'x', metadata: {detected_level: WARNING}, stages: '| detected_level="warn"'}
- {line: 'x', stages: '| detected_level="error"', dropped: true}
- {line: 'a=1 b=2', stages: '| logfmt | label_format c=a, d="{{.a}}-{{.c}}", b=missing', labels: {b: "2", c: "1", d: "-1"}}
- {line: 'x', stages: '| line_format "{{div 1 0}}"', labels: {__error__: TemplateFormatErr}}
- {line: 'x', stages: '| json | keep app="b"', labels: {__error__: JSONParserErr}, removes_app: true}
- {line: 'x', stages: '| line_format "{{unixEpoch __timestamp__}} {{__line__}}"', output: 0 x}

# A value is extracted whole or not at all, and is compared exactly.
- {line: '{"msg":"up"}', stages: '| json status | status>=500 | drop __error__', dropped: true}
- {line: '{"status":503}', stages: '| json status | status>=500 | drop __error__', labels: {status: "503"}}
- {line: 'took=', stages: '| logfmt --keep-empty | took != 1s', dropped: true}
- {line: '{"status":503,"ms":12', stages: '| json | drop __error__', labels: {status: "503"}}
- {line: '{"status":503,"ms":12', stages: '| json status, ms | drop __error__', labels: {status: "503"}}
- {line: '{"a":"whole"', stages: '| json | drop __error__', labels: {a: whole}}
- {line: '{"code":007}', stages: '| json | drop __error__'}
- {line: '{"a":1 ,"version":1.2.3}', stages: '| json | drop __error__', labels: {a: "1"}}
- {line: '{"a":trueish}', stages: '| json | drop __error__'}
- {line: '{"msg":"no "file" here"}', stages: '| json msg | drop __error__'}
- {line: '{"a":Infinity,"b":-Infinity,"c":NaN,"d":[NaN],"s":200}', stages: '| json | s=200', labels: {a: Infinity, b: -Infinity, c: NaN, s: "200"}}
- {line: '{"id":1234567890123456790}', stages: '| json | id=1234567890123456789', dropped: true}
- {line: 'id=1234567890123456789', stages: '| logfmt | id=1234567890123456789', labels: {id: "1234567890123456789"}}
- {line: 'id=-18446744073709551617', stages: '| logfmt | id < -18446744073709551616', labels: {id: "-18446744073709551617"}}
- {line: 'id=9007199254740993', stages: '| logfmt | id <= 9007199254740992', dropped: true}
- {line: 'a="it\''s"', stages: '| logfmt --strict | a="it''s"', labels: {a: "it's"}}
- {line: 'a="\q"', stages: '| logfmt --strict', labels: {__error__: LogfmtParserErr}}
- {line: 'a="\\a"', stages: '| logfmt --strict', labels: {a: '\a'}}
- {line: 'a="C:\apps"', stages: '| logfmt', labels: {a: 'C:\apps'}}
- {line: 'path=/items?page=2 key=YQ== size=5" status=200', stages: '| logfmt', labels: {path: '/items?page=2', key: YQ==, size: '5"', status: "200"}}
- {line: 'path=/items?page=2', stages: '| logfmt --strict', labels: {__error__: LogfmtParserErr}}
- {line: 'elapsed=7', stages: '| regexp `took=(?P<ms>\d+)|elapsed=(?P<ms>\d+)(?P<unit>s)?`', labels: {ms: "7", unit: ""}}

# Decimal sizes are exact.
- {line: 'a=2.01kB b=8.2GB c=1.005KB', stages: '| logfmt | a == 2010B and b >= 8200MB and c == 1005B', labels: {a: 2.01kB, b: 8.2GB, c: 1.005KB}}
- {line: 'a=8200000', stages: '| logfmt | a > 8.2MB', dropped: true}

# A color code is not part of an address.
- {line: "peer=\e[31m2001:db8::7\e[0m", stages: '|= ip("2001:db8::/32")'}
- {line: "peer=\e[31m2001:db8::7\e[0m", stages: '|= ip("db8::7")', dropped: true}
- {line: "\e[1;31m::1\e[0m", stages: '|= ip("::1")'}

# Quoted strings, as Go, Rust, Ruby and nginx write them.
- {line: 'a="\x1b[0m\a\v\U000e0001\x00\xc3\xa9"', stages: '| logfmt --strict', labels: {a: "\e[0m\a\v\U000e0001\0é"}}
- {line: 'a="\u{1b}\0" b="\e\#{x}" c="\\x1b"', stages: '| logfmt --strict', labels: {a: "\e\0", b: "\e#{x}", c: '\x1b'}}
- {line: 'a="src\apps\ui" b="\xZZ\u{}\U99999999\x1"', stages: '| logfmt', labels: {a: 'src\apps\ui', b: '\xZZ\u{}\U99999999\x1'}}
- {line: '"user id"=7 "a b=c"="x y"', stages: '| logfmt --strict', labels: {user_id: "7", a_b_c: x y}}
- {line: '"user\tid"=7', stages: '| logfmt id="user\tid"', labels: {id: "7"}}
- {line: '{"agent":"\x22bot\x22"}', stages: '| json', labels: {agent: '"bot"'}}

# Numbers.
- {line: 't=1700000000.123456789', stages: '| logfmt | t == 1700000000.123456788', dropped: true}
- {line: 't=1700000000.123456789', stages: '| logfmt | t > 1700000000.123456788 | drop t'}
- {line: 't=1700000000.500000100', stages: '| logfmt | t > 1700000000.5 | drop t'}
- {line: 't=1700000000.500000100', stages: '| logfmt | t == 1700000000.5', dropped: true}
- {line: 't=1700000000.500000000', stages: '| logfmt | t == 1700000000.5 | drop t'}
- {line: '{"t":-1699999999.999999999}', stages: '| json | t <= -1.7e9', dropped: true}
- {line: '1700000000.000000001 a', stages: '| pattern "<t> <_>" | t != 1700000000 | drop t'}
- {line: 't=0000000000000000010', stages: '| logfmt | t == 10 | drop t'}
- line: '{"orders":[{"id":20481234},{"id":912345678901234567},{"id":18446744073709551615},{"id":-1.50},{"id":1E+21}]}'
  stages: '| line_format `{{range (fromJson __line__).orders}}{{.id}}/{{int .id}} {{end}}`'
  output: '20481234/20481234 912345678901234567/912345678901234567 18446744073709551615/18446744073709551615 -1.50/-1 1E+21/1000000000000000000000 '
- line: '{"a":912345678901234567,"b":912345678901234568,"n":10,"f":0.1,"z":0.0}'
  stages: '| line_format `{{with fromJson __line__}}{{eq .a .b}} {{eq .a 912345678901234567}} {{gt .n 9}} {{gt .n 9.5}} {{eq .f 0.1}} {{if .z}}x{{end}}{{eq .z 0}} {{sub .b .a}}{{end}}`'
  output: 'false true true true true true 1'
- line: '{"a":912345678901234567,"t":1700000000.123456789,"n":10,"s":1700000000,"z":0}'
  stages: '| line_format `{{with fromJson __line__}}{{printf "%d %.0f %.9f %.2f %4v %x %d" .a .a .t .n .n .n .z}} {{(unixToTime .s).Year}}{{end}}`'
  output: '912345678901234567 912345678901234567 1700000000.123456789 10.00   10 a 0 2023'
- {line: '[NaN,-Infinity,1e400,"é\n",true,null,{}]', stages: '| line_format `{{fromJson __line__}}`', output: "[NaN -Infinity 1e400 é\n true <nil> map[]]"}
- {line: '{"a":1} x', stages: '| line_format `{{if fromJson __line__}}valid{{else}}invalid{{end}}`', output: invalid}
- {line: '18446744073709551615', stages: '| line_format `{{add __line__ 0}}`', labels: {__error__: TemplateFormatErr}}
- {line: '9223372036854775807', stages: '| line_format `{{add __line__ 1}}`', labels: {__error__: TemplateFormatErr}}
- {line: '9223372036854775807', stages: '| line_format `{{mul __line__ 2}}`', labels: {__error__: TemplateFormatErr}}
- {line: '-9223372036854775808', stages: '| line_format `{{sub __line__ 1}}`', labels: {__error__: TemplateFormatErr}}
- {line: '-9223372036854775808', stages: '| line_format `{{div __line__ -1}}`', labels: {__error__: TemplateFormatErr}}
- line: '4127647'
  stages: '| line_format `{{round __line__ -5}} {{round 1.5e300 20}} {{round 2.5 400}} {{round 2.5 -400}} {{round 1.26e-30 31}} {{round -2.5 0}}`'
  output: '4.1e+06 1.5e+300 2.5 0 1.3e-30 -3'
- {line: '2300-01-01', stages: '| line_format `{{toDate "2006-01-02" __line__ | unixEpochNanos}}`', output: '10413792000000000000'}

# Addresses.
- {line: '64:ff9b::192.0.2.7', stages: '|= ip("192.0.2.7")', dropped: true}
- {line: 'peer=[::ffff:192.0.2.7]:443', stages: '| logfmt | peer != ip("192.0.2.0/24")', dropped: true}
