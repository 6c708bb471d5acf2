# Fuzzing

Seven targets covered the input files, the row and record codecs, and the collective messages. A search for every use of
`ByteReader` and every `parse_` and `decode_` function found the parsers without one, and nine targets were added.
[internal-formats.md](../docs/design/internal-formats.md) lists them all.

## Mutations in place of a corpus

Random bytes rarely pass a version number or a checksum, and a stored corpus becomes invalid when a format changes. So most
targets encode a valid value with the product's writer, and read the fuzzer's input as a list of byte changes.

## Results

Each target ran for at least 3 minutes under AddressSanitizer and UndefinedBehaviorSanitizer, on shared and heavily loaded
cores. That gave 0.1 to 3.6 million inputs per target, apart from `proof`.

- `hosts_file` aborted on a line that was cut inside a UTF-8 sequence. The error message used fmt's `{:?}`, and the call was
  bound to a copy of that template in Debian's `libspdlog.so`, which fails an assertion. The release binary printed the message
  for the same file, so the failure depends on symbol resolution. Both uses of `{:?}` now call `absl::CHexEscape`.
- `proof` runs a whole verification per input, and managed 13,000 in its first run. libFuzzer's length limit had then only
  reached 8 bytes, too few for one mutation, so that run tested nothing but valid proofs. With `-len_control=0` it ran
  18,000 inputs in 7 minutes, without a failure.
- The AT&T target did not find the misread tab symbol of [interchange.md](interchange.md#what-failed): its round trip starts from
  what the reader returned. Only a file from another tool shows that kind of error.

## Not fuzzed

- The records inside the engine's messages, such as keys, assignments and state indexes. Their framing and coding are fuzzed,
  but ranks use the values unchecked. They come from authenticated nodes, and the verifier checks the result.
- Messages that are only a fixed-size structure or an array of them, read by `ByteReader`: the hello frame, datagram addresses,
  fragment reads and inventories.
- HTTP, JSON, MessagePack and TOML, which libraries parse, and the conversion of their values.
