# Bit planes with exceptions for records

## Problem
Almost all messages, the round log and the certificate pass through `encode_records`: 154 words and 141 bytes a state. A byte a state costs 0.12 s on 400
machines. The codec gave all values of a block one width, or whole bytes, so one outlier widened 128 values.

## Corpus
Every array that 2 of 64 ranks of `traffic-benchmark` encoded in jobs on four inputs of 9 million states: `product`, `ids`, and the `ids` of two
independent generators. An array has a mean of 228 records. About 40 of the bytes are fingerprints, which no code shrinks.

| bytes a state, by a model that tries every transform and width | |
| --- | ---: |
| the earlier coding | 140.9 |
| one width and exceptions | 117.1 |
| exceptions of exceptions | 115.4 |
| the entropy of the widths, without any table | 105.5 |

The first step has most of the gain, and vectorizes. An entropy coder does not.

## Implementation
Times are ns a word, beside those of the earlier coding in the same run, because the machine was overloaded. AVX-512 unless stated.

| variant | bytes | encoding | decoding |
| --- | ---: | --- | --- |
| blocks of 128, plain loops | 121.8 | 8.8 against 3.0 | 1.4 against 1.5 |
| widths by explicit vector conversions to float | 121.8 | 1.9 against 2.0 | 1.1 against 1.2 |
| the same with AVX2 | 121.8 | 2.6 against 2.9 | 1.4 against 1.7 |
| **blocks of 256** | 121.1 | 1.9 against 2.3 | 1.1 against 1.6 |
| and no price for an exception's time | 120.7 | 1.9 against 2.7 | 1.2 against 1.4 |
| or no widths at which half of the values are exceptions | 122.5 | 2.3 against 3.1 | 1.4 against 1.8 |

- The transform is chosen by the sum of the widths, and only the winner gets a search for its width. That and the headers cost the 4 bytes against the model.
- **Wrong guess:** 0.65 ns a word, from counting instructions. The profile is flat, and the blocks are short and unpredictable.
- GCC 12 does not vectorize a loop with `std::bit_cast`.

## Two codings
Clients of earlier releases decode rows and state maps, so those keep the earlier coding as `RecordCoding::kStable`. It costs them about 30% more bytes of
state map. `decode_records` reads both, because the compact one starts with a word count of 0.
