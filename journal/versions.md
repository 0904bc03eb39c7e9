# Protocol versions and format levels

Release 0.3 had to run beside 0.2, whose decoder rejected every added byte. So new data hid in old fields: request IDs -1 and -2,
a member's index as the request ID of `Identity`, a heap size as the `Confirm` of a negative member, and four optional trailing fields
between peers. Two classes inferred clocks from the pings of 0.2. Nothing said when a member may write a new stored format.

## The wire

| Option | Verdict |
|---|---|
| Version ranges in `Hello` | The first plan. `Hello` lies inside the framing, which flow control replaces, and there are three kinds of first message |
| Version ranges in the preamble | Chosen. One check covers clients, commands, surveys and standbys. Release 0.3 reads `maxVersion` as its version, and prints its own clear refusal |
| A version for each message type, as in Kafka | Needs a table in the handshake and a round trip before the first request. Tagged fields cover the frequent case |
| Protocol Buffers | Not measured. Loads and votes share large arrays with the chunk writer, which generated classes would copy |

A message without tagged fields costs one comparison. With the tagged client time, a small commit to a standalone server on tmpfs took 124, 106 and
118 µs of CPU for client and server together, against 127, 115 and 130 µs before, alternately on a busy host. Tags have one namespace for all messages, and fixed widths, because the reader
of a chunked message has no varints.

`Message`, `MessageEncoder` and `MessageDecoder` stay three files. One file for each group would need a table of lambdas in place of
the two exhaustive switches, with which the compiler reports a message that lacks a codec.

The claim notice became a field of every `Pong`, which removed the state of what each client had been told.

## Stored formats

| Option | Verdict |
|---|---|
| An operator's command finalizes an upgrade, as in Kafka | Allows a downgrade after a trial of the whole cluster, but a forgotten step leaves features off |
| The primary raises the level once every member reports it | Chosen. Leaving one member on the old release gives the trial period. Reports expire after 3 s, since a member that is down may be in a downgrade |
| Refuse a member below the level in the peers' hello | Not needed: entries are opaque to the log, and the member stops at `RaiseFormatLevel` or at a copy's checkpoint before it applies anything newer |
| Keep the level only in the checkpoint | Unsafe. The store may be ahead of the checkpoint, and opening it would misread or discard new records. So apply first writes the level to `identity.toml` |
| Check the level at each new format of 0.4 | Unnecessary. Members of 0.3 cannot connect, so each primary logs level 3 with its epoch, and is ready only after both |

The level reuses `format_version` in `identity.toml`, which 0.2 and 0.3 already compare with 2. Backups, exports and caches got new
versions although their layout is unchanged, because they can hold object kinds that 0.3 would misread.

## Testing a roll before a next release exists

| Option | Verdict |
|---|---|
| This release with a higher maximum level | Shows the reports, the command and the refusals, but nobody writes or reads a second format |
| A second format in the product, or a seam for one | Code that only a test needs |
| Compile a few edited sources into a directory that precedes the class path | Chosen. `NextRelease` raises `FormatLevels.MAX` and writes other log entries at that level. Its first run found [bug 680](bugs/bug-680-prefetch-of-a-later-format.md) |
