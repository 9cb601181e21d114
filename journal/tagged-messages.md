# Tagged messages

Version 1 used postcard, which writes fields in order with no names. A peer could not skip a field that it didn't know, so any
addition meant upgrading every console and edge at once. Consoles update over months.

| Option | Verdict |
|---|---|
| Protocol Buffers, with prost | Every field becomes optional and every enum an integer, so each message needs a second, checked type |
| CBOR with field names, through serde | No annotations, but the names would be most of a report, which each console sends every 2 s. The log and calls between edges use it, as they are rare |
| **CBOR with field numbers, with minicbor** | The Rust types stay as they are, with one attribute on each field |

Only the last was built for messages. It costs some bytes: a fetch of two symbols takes 16, where postcard took 9.

The first plan skipped any message with an unknown enum value inside it. A console would then have missed a refusal with a new
reason, and its retry time too. Such values now fall back to a default.
