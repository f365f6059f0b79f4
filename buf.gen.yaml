version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size]
  # UnmarshalVTUnsafe, whose result points into its input. Only these messages, and those inside them, have it.
  - local: [go, run, ./internal/base/codec/inplace]
    out: .
    opt: paths=source_relative
    types:
      - keelhaul.journal.Entry
      - keelhaul.journal.Head
      - keelhaul.journal.Mail
      - keelhaul.journal.Record
      - keelhaul.journal.Stuck
      - keelhaul.journal.Timer
      - keelhaul.replication.Chunk
      - keelhaul.replication.Command
      - keelhaul.replication.Entry
      - keelhaul.replication.Message
