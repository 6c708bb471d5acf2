// The exception types that callers tell apart. Any other failure is a std::exception.
#pragma once

#include <memory>
#include <new>
#include <stdexcept>

namespace dfamin {

/// Bad usage or bad user input. Commands exit with 2. The message names the file and the state or line.
class InvalidInputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Stored or received bytes do not have the expected format or checksum.
class CorruptDataError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A peer, a segment or etcd cannot be reached now. A write that fails this way has an unknown outcome.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The holders of a segment that a job has computed have answered that too few of its fragments remain.
class LostSegmentError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

/// A blocking operation was interrupted because its epoch ended or another rank failed.
class AbortedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A std::bad_alloc whose message says what needed how much memory.
class OutOfMemoryError : public std::bad_alloc {
 public:
  explicit OutOfMemoryError(const std::string& message)
      : message_(std::make_shared<const std::string>(message)) {}
  const char* what() const noexcept override { return message_->c_str(); }

 private:
  std::shared_ptr<const std::string> message_;  ///< Shared, so that a copy allocates nothing.
};

/// The output is not the minimal automaton of the input.
class VerificationError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace dfamin
