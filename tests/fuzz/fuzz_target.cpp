#include "tests/fuzz/fuzz_target.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    dfamin::fuzz_input(dfamin::ByteReader(std::as_bytes(std::span(data, size))));
  } catch (const dfamin::CorruptDataError&) {
  } catch (const dfamin::InvalidInputError&) {
  }
  return 0;
}
