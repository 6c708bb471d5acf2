#include "dfamin/compact.h"

#include "automaton/byte_mapping.h"
#include "compact/mapped_automaton.h"
#include "library/boundary.h"

namespace dfamin {
inline namespace abi1 {
namespace {

constexpr std::size_t kCachedTransitionCount = 1 << 16;
/// The golden ratio of that count, which spreads the rows of consecutive states evenly.
constexpr std::uint64_t kCacheStride = 40503;

}  // namespace

class CompactAutomaton::Implementation : public compact::MappedAutomaton {
 public:
  Implementation(std::span<const Part> parts, const CompactSettings& settings) : MappedAutomaton(parts) {
    try {
      byte_classes_ = select_byte_classes(
          get_tables().byte_classes,
          {.symbol_count = get_shape().symbol_count, .are_symbols_bytes = settings.are_symbols_bytes},
          parts[0].path,
          "convert it with --byte-classes, or set are_symbols_bytes if each byte is the symbol of that "
          "number");
    } catch (const InvalidInputError&) {
      byte_class_error_ = std::current_exception();
    }
  }

  /// Only a scanner needs them.
  void require_byte_classes() const {
    if (byte_class_error_) std::rethrow_exception(byte_class_error_);
  }

  Cursor locate_valid_state(StateNumber state) const {
    require_below("state", state, get_shape().state_count);
    return locate_state(state);
  }

  const LabelTable& get_label_table() const {
    if (const std::optional<LabelTable>& table = get_tables().label_table) return *table;
    throw InvalidInputError(
        fmt::format("{}: file has labels but no rule IDs", get_files()[0].get_part().path));
  }

  std::uint32_t get_symbol(std::byte byte) const {
    if (const std::optional<std::uint32_t>& symbol = byte_classes_[std::to_integer<std::size_t>(byte)])
      return *symbol;
    throw InvalidInputError(
        fmt::format("byte {} of the payload has no symbol", std::to_integer<unsigned>(byte)));
  }

  static void require_below(std::string_view name, std::uint64_t value, std::uint64_t limit) {
    if (value >= limit)
      throw InvalidInputError(fmt::format("{} is {}, expected less than {}", name, value, limit));
  }

 private:
  ByteClasses byte_classes_;
  std::exception_ptr byte_class_error_;
};

CompactAutomaton::CompactAutomaton(const std::vector<std::filesystem::path>& paths)
    : CompactAutomaton(paths, {}) {}

CompactAutomaton::CompactAutomaton(const std::vector<std::filesystem::path>& paths,
                                   const CompactSettings& settings)
    : implementation_(convert_errors([&] {
        const std::vector<Part> parts = open_part_files(paths);
        if (!compact::are_compact_files(parts))
          throw InvalidInputError(fmt::format("{}: file is no .dfz file; use dfamin convert", parts[0].path));
        validate_coverage(parts);
        return std::make_unique<Implementation>(parts, settings);
      })) {}

CompactAutomaton::CompactAutomaton(CompactAutomaton&&) noexcept = default;
CompactAutomaton& CompactAutomaton::operator=(CompactAutomaton&&) noexcept = default;
CompactAutomaton::~CompactAutomaton() = default;

void CompactAutomaton::check_files(unsigned thread_count) const {
  convert_errors([&] {
    for (const compact::MappedFile& file : implementation_->get_files())
      file.check_pages(std::max(thread_count, 1U));
  });
}

std::uint64_t CompactAutomaton::get_state_count() const { return implementation_->get_shape().state_count; }
std::uint32_t CompactAutomaton::get_symbol_count() const { return implementation_->get_shape().symbol_count; }
std::uint64_t CompactAutomaton::get_start_state() const { return implementation_->get_shape().start_state; }

std::uint64_t CompactAutomaton::get_target(std::uint64_t state, std::uint32_t symbol) const {
  return convert_errors([&] {
    Implementation::require_below("symbol", symbol, get_symbol_count());
    return implementation_->locate_valid_state(state).get_target(symbol);
  });
}

std::uint32_t CompactAutomaton::get_label(std::uint64_t state) const {
  return convert_errors([&] { return implementation_->locate_valid_state(state).get_label(); });
}

std::span<const std::uint32_t> CompactAutomaton::get_rules(std::uint64_t state) const {
  return convert_errors([&] {
    return implementation_->locate_valid_state(state).get_rules(implementation_->get_label_table());
  });
}

CompactScanner::CompactScanner(const CompactAutomaton& automaton)
    : automaton_(automaton.implementation_.get()), transitions_(kCachedTransitionCount) {
  convert_errors([&] {
    automaton_->get_label_table();
    automaton_->require_byte_classes();
  });
}

std::uint64_t CompactScanner::scan_payload(std::uint64_t state, std::span<const std::byte> payload,
                                           const MatchVisitor& visit) {
  return convert_errors([&, first_state = state] {
    const CompactAutomaton::Implementation& automaton = *automaton_;
    const LabelTable& label_table = automaton.get_label_table();
    Transition* const transitions = transitions_.data();
    automaton.locate_valid_state(first_state);
    StateNumber current_state = first_state;
    for (std::size_t index = 0; index < payload.size(); ++index) {
      const std::uint32_t symbol = automaton.get_symbol(payload[index]);
      const std::uint64_t key = current_state * kMaxSymbolCount + symbol;
      Transition& transition = transitions[(current_state * kCacheStride + symbol) % kCachedTransitionCount];
      if (transition.key != key) [[unlikely]] {
        const StateNumber target = automaton.locate_state(current_state).get_target(symbol);
        transition = {key, target, automaton.locate_state(target).get_label() != 0 ? 1U : 0U};
      }
      current_state = transition.target;
      if (transition.has_rules != 0)
        visit(index + 1, automaton.locate_state(current_state).get_rules(label_table));
    }
    return current_state;
  });
}

}  // namespace abi1
}  // namespace dfamin
