#pragma once

#include "shardfile/shard_file.h"

namespace dfamin {

/// The grouping has found that a transition has a conflict, or is missing.
class TransitionError : public InvalidInputError {
 public:
  TransitionError(UserId source_id, std::uint32_t symbol, const std::string& message)
      : InvalidInputError(message), source_id_(source_id), symbol_(symbol) {}

  UserId get_source_id() const { return source_id_; }
  std::uint32_t get_symbol() const { return symbol_; }

 private:
  UserId source_id_;
  std::uint32_t symbol_;
};

}  // namespace dfamin
