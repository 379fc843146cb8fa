# Keeping attributes unchanged

## Problem

Attributes were parsed into `serde_json::Value` on a write and wrapped in `RawValue` for an HTTP
response. Both types give the object key `$serde_json::private::RawValue` a meaning:

- At the top level a gRPC write stored it. `RawValue` then refused the text, and an `expect` aborted
  every node that returned the row over HTTP.
- As the first key of a nested object, `Value` replaced the object by the parsed content of its
  string. That parse has a new recursion budget, so such rows can be deeper than the limit of 127.
- As a later key it was accepted and sorted to the front, so the stored text was refused by a restore.

`Value` also rounded integers beyond 64 bits, so two different ids matched each other.

## Options

| Option | Assessment |
|---|---|
| Refuse the key and long integers | Rows that have the key exist, and must be readable and restorable. JavaScript writes the float 1e20 as an integer, so its programs would break. |
| Write the `$` as `\u0024` before parsing | The first guess. serde_json decodes escapes when it looks for the key. |
| The `arbitrary_precision` feature | It reserves a second key, and changes number parsing in every crate. |
| `RawValue::from_string_unchecked` for responses | Unsafe, and it still panics with debug assertions. |
| Validate with `IgnoredAny`, then rewrite the tokens | Chosen. It has no recursion, and no key is special. |

A seeded test compares 20,000 generated objects with the text that `Value` gives them, so ordinary rows
are stored as before. A response copies the stored text through a `Formatter` hook and does not parse
it. Import splits a line with the filter crate's reader.

An HTTP request refused that key at the start of an object, until [bug 139](../../bugs/http-refuses-raw-value-key.md) was fixed.
