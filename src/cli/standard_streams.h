#pragma once

namespace dfamin {

/// Occupies each closed descriptor from 0 to 2, so that no other file gets its number, and makes the stream
/// `stderr` drop what it cannot write. Must precede all other file operations.
void prepare_standard_streams();

/// Throws std::system_error if any write to standard output has failed.
void flush_standard_output();

}  // namespace dfamin
