version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - errorlint
    - forbidigo
    - misspell
    - unconvert
  settings:
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^block\.(NewScanner|Merge)$
          msg: queries scan through worker.Task.NewScanner or NewIterator
        - pattern: ^time\.(Now|Since|Until|Local)$|^rand\.
          msg: LogQL evaluation must not depend on the node or its clock
  exclusions:
    rules:
      - linters: [forbidigo]
        path: _test\.go$|^internal/query/worker/scan\.go$
      - linters: [forbidigo]
        text: queries scan through
        path-except: ^internal/(query|api)/
      - linters: [forbidigo]
        text: LogQL evaluation
        path-except: ^internal/logql/
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
