#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "automaton/table_memory.h"
#include "base/numbers.h"
#include "interchange/att.h"
#include "interchange/att_parser.h"
#include "interchange/start_state.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

/// A table of at most this many transitions may consist mostly of states that the file does not mention.
constexpr std::uint64_t kMaxSparseTransitionCount = 1 << 24;

/// A distinct value of the symbol column.
struct Token {
  std::string text;
  std::uint64_t line_number = 0;  ///< Of its first use.
  std::uint32_t symbol = 0;
};

bool is_one_character(std::string_view utf8_text) {
  return std::ranges::count_if(utf8_text, [](char byte) { return (byte & 0xC0) != 0x80; }) == 1;
}

struct StateUse {
  bool has_label : 1 = false;
  bool has_arc : 1 = false;
  bool is_entered : 1 = false;  ///< As the start state, or by an arc that is not a label arc.
};

class AttReader {
 public:
  AttReader(const std::string& path, const TextOptions& options)
      : path_(path), file_(path), options_(options), symbol_names_(options.symbol_names) {}

  AttAcceptor read_acceptor(const TextOptions& sidecar_table) {
    scan_file();
    const TextOptions& table = has_table() ? options_ : sidecar_table;
    for (const std::string& name : table.symbol_names) numbered_names_.insert(decode_name(name));
    for (const Token& token : tokens_) reject_epsilon(token, table);
    if (!has_table()) {
      reject_aliases(sidecar_table);
      adopt_names(sidecar_table);
    }
    if (!starts_on_first_line(options_.dialect)) replace_reserved_names();
    start_state_ = select_start_state();
    has_numerals_ = std::ranges::all_of(tokens_, is_numeral, &Token::text);
    const bool has_names = !has_numerals_ || has_table() || starts_at_state_zero(options_.dialect);
    if (!has_numerals_ && !has_table() && !starts_at_state_zero(options_.dialect)) check_zero_among_names();
    allocate_rows(has_names ? resolve_names() : resolve_numbers());
    if (!uses_.empty()) uses_[start_state_].is_entered = true;
    AttParser parser(file_, options_);
    while (const std::optional line = parser.parse_line()) apply_line(*line, parser.get_reader());
    if (!starts_on_first_line(options_.dialect)) expand_wildcard();
    complete_rows();
    const Shape shape{static_cast<StateId>(rows_.get_row_count()), rows_.symbol_count, start_state_};
    AttAcceptor acceptor{{shape, std::move(rows_)},
                         std::move(symbol_names_),
                         state_count_,
                         find_renumbered_symbol(sidecar_table.symbol_names)};
    validate_start_state(acceptor.automaton);
    return acceptor;
  }

 private:
  bool has_table() const { return !symbol_names_.empty() || !options_.symbol_aliases.empty(); }

  std::string decode_name(std::string_view name) const { return decode_symbol_name(name, options_.dialect); }

  /// Takes the names of `table`, in the spelling of the file, if they are its tokens apart from gaps, or if
  /// they include those and the table has kAlphabetMarker.
  void adopt_names(const TextOptions& table) {
    SymbolNames names = table.symbol_names;
    if (names == make_numeral_names(names.size()) && !table.has_alphabet_marker) return;
    std::multimap<std::string, std::string> spellings;
    for (const Token& token : tokens_) spellings.emplace(decode_name(token.text), token.text);
    std::vector<std::pair<std::size_t, std::string>> sort_keys;
    for (std::string& name : names) {
      const auto spelling = spellings.extract(decode_name(name));
      if (spelling.empty() && !name.starts_with(kUnusedNamePrefix) && !table.has_alphabet_marker) return;
      if (spelling.empty()) continue;
      name = spelling.mapped();
      sort_keys.emplace_back(spelling.key().size(), spelling.key());
    }
    // A sorted table adds only its gaps to the alphabet. Those of character codes, for example, are
    // unintended.
    const bool has_named_gaps = sort_keys.size() < names.size() && !table.has_unnamed_gaps;
    if (std::ranges::is_sorted(sort_keys) && !has_named_gaps &&
        !std::ranges::all_of(tokens_, is_numeral, &Token::text))
      return;
    if (spellings.empty()) symbol_names_ = std::move(names);
  }

  std::optional<std::string> find_renumbered_symbol(const SymbolNames& table_names) const {
    std::map<std::string, std::uint32_t> symbols;
    for (std::uint32_t symbol = 0; const std::string& name : table_names)
      symbols.emplace(decode_name(name), symbol++);
    std::optional<std::string> renumbered_symbol;
    for (const Token& token : tokens_) {
      const auto entry = symbols.find(decode_name(token.text));
      if (entry == symbols.end()) return std::nullopt;
      if (entry->second != token.symbol) renumbered_symbol = token.text;
    }
    return renumbered_symbol;
  }

  void scan_file() {
    AttParser parser(file_, options_);
    while (const std::optional line = parser.parse_line()) {
      const std::uint64_t line_number = parser.get_reader().get_line_number();
      if (line_count_++ == 0) {
        first_state_ = line->state;
        first_line_number_ = line_number;
      }
      const StateId highest_state = std::max(line->state, line->is_arc() ? line->target : 0);
      if (highest_state >= state_count_) {
        state_count_ = highest_state + 1;
        highest_state_line_number_ = line_number;
      }
      has_state_zero_ |= line->state == 0 || line->target == 0;
      if (line->is_arc() && !line->symbol.starts_with(kLabelNamePrefix)) add_token(line->symbol, line_number);
    }
  }

  void add_token(std::string_view text, std::uint64_t line_number) {
    if (!token_indexes_.try_emplace(std::string(text), tokens_.size()).second) return;
    if (tokens_.size() == kMaxSymbolCount) {
      reject_line(path_, line_number, fmt::format("file has more than {} symbols", kMaxSymbolCount));
    }
    tokens_.push_back({std::string(text), line_number});
  }

  void reject_epsilon(const Token& token, const TextOptions& table) const {
    const auto reject_token = [&](std::string_view spelling, std::string_view remedy) {
      reject_line(
          path_, token.line_number,
          fmt::format("symbol {} is epsilon, expected a deterministic automaton{}", spelling, remedy));
    };
    if (is_reserved_epsilon_name(token.text) && !starts_on_first_line(options_.dialect))
      reject_token(token.text, "");
    const std::optional<std::string> primary_name = find_primary_name(token, table);
    if (primary_name == "" && !is_epsilon_name(token.text)) {
      reject_token(quote_text(token.text),
                   has_table() ? "" : fmt::format("; {} gives it the number 0", table.lossy_table_path));
    }
    if (numbered_names_.contains(primary_name.value_or(decode_name(token.text)))) return;
    const bool is_ambiguous = may_be_epsilon_name(token.text) && !has_table();
    if (is_epsilon_name(token.text) || (is_ambiguous && !starts_at_state_zero(options_.dialect))) {
      reject_token(token.text,
                   "; an ordinary symbol of this name needs a symbol table that gives 0 to another name");
    }
    if (!is_ambiguous) return;
    spdlog::warn(
        "{}: line {}: symbol {} is an ordinary symbol, as in foma and HFST; other tools write it for epsilon",
        path_, token.line_number, token.text);
  }

  /// Returns the decoded name that `token` is an alias of in `table`, or "" for epsilon.
  std::optional<std::string> find_primary_name(const Token& token, const TextOptions& table) const {
    for (const std::string& spelling : {token.text, decode_name(token.text)}) {
      if (const auto alias = table.symbol_aliases.find(spelling); alias != table.symbol_aliases.end())
        return decode_name(alias->second);
    }
    return std::nullopt;
  }

  /// Two names with one number are one symbol for OpenFst, and two for a reader without the table.
  void reject_aliases(const TextOptions& sidecar_table) const {
    std::map<std::string, std::string> spellings;
    for (const Token& token : tokens_) {
      const std::string name = find_primary_name(token, sidecar_table).value_or(decode_name(token.text));
      const std::string& spelling = spellings.try_emplace(name, token.text).first->second;
      if (decode_name(spelling) == decode_name(token.text)) continue;
      reject_line(path_, token.line_number,
                  fmt::format("symbols {0} and {1} have the same number in {2}; if they are one symbol, add "
                              "--symbol-table {2}, and otherwise correct that table",
                              quote_text(spelling), quote_text(token.text), sidecar_table.lossy_table_path));
    }
  }

  /// No arc has such a name, but an output would give it one.
  void replace_reserved_names() {
    for (std::size_t symbol = 0; symbol < symbol_names_.size(); ++symbol) {
      if (is_reserved_epsilon_name(symbol_names_[symbol]))
        symbol_names_[symbol] = make_unused_name(symbol + 1, numbered_names_);
    }
  }

  /// Number 0 stays epsilon beside symbols such as -1, #0 or <unk>. It is a digit only in an alphabet of
  /// characters: one that has another character than the digits, and no longer symbol that ends in a digit.
  void check_zero_among_names() const {
    bool has_character = false;
    bool has_number = false;
    for (const Token& token : tokens_) {
      if (absl::ascii_isdigit(token.text.back())) {
        has_number |= token.text.size() > 1;
      } else {
        has_character |= is_one_character(decode_name(token.text));
      }
    }
    for (const Token& token : tokens_) {
      if (parse_number<double>(token.text.substr(token.text.starts_with('+') ? 1 : 0)) != 0.0) continue;
      if (numbered_names_.contains(token.text)) continue;
      if (has_number || !has_character) {
        reject_line(
            path_, token.line_number,
            fmt::format("symbol {} is epsilon, expected a deterministic automaton; an ordinary symbol "
                        "of this name needs a number above 0 in a symbol table{}",
                        token.text, suggest_foma_dialect()));
      }
      spdlog::warn(
          "{}: line {}: symbol 0 is a digit among these characters; among numbers it stands for epsilon",
          path_, token.line_number);
    }
  }

  /// Returns the end of a message about a numeral. The other dialect must not move the start state.
  std::string_view suggest_foma_dialect() const {
    return options_.dialect == AttDialect::kPortable && first_state_ == 0
               ? "; numerals are names only in the files of foma and HFST, which --att-dialect selects"
               : "";
  }

  StateId select_start_state() const {
    if (options_.dialect == AttDialect::kPortable && first_state_ != 0 && has_state_zero_) {
      reject_line(path_, first_line_number_,
                  fmt::format("start state is ambiguous: it is {} with --att-dialect openfst, and 0 with "
                              "--att-dialect foma or hfst",
                              first_state_));
    }
    return starts_at_state_zero(options_.dialect) ? 0 : first_state_;
  }

  /// If the tools disagree on the start state, it must be plausible or be that of an OpenFst dialect.
  void validate_start_state(const Automaton& automaton) const {
    if (starts_on_first_line(options_.dialect) || first_state_ == 0 ||
        find_better_start_state(automaton) == kNoState)
      return;
    reject_line(
        path_, first_line_number_,
        fmt::format(
            "state {} is unlikely to be the start state, because it reaches no match that other "
            "states do; begin the file with the start state, and number it 0 or use --att-dialect openfst",
            starts_at_state_zero(options_.dialect) ? 0 : first_state_));
  }

  /// Sets the symbol of each token, and returns the symbol count. Numbers that exceed the alphabet size limit
  /// make all numbers names.
  std::uint32_t resolve_numbers() {
    std::uint32_t symbol_count = 1;
    for (Token& token : tokens_) {
      const std::uint32_t number = parse_number<std::uint32_t>(token.text).value_or(0);
      if (number == 0 || (token.text.starts_with('0') && options_.dialect == AttDialect::kPortable))
        reject_number(token);
      token.text = std::to_string(number);
      token.symbol = number - 1;
      symbol_count = std::max(symbol_count, number);
    }
    return symbol_count > kMaxSymbolCount ? resolve_names() : symbol_count;
  }

  [[noreturn]] void reject_number(const Token& token) const {
    reject_line(path_, token.line_number,
                fmt::format("symbol is {}{}, expected 1 to {} without leading zeros{}",
                            quote_text(token.text), token.text == "0" ? " (epsilon)" : "",
                            std::numeric_limits<std::uint32_t>::max(), suggest_foma_dialect()));
  }

  /// As resolve_numbers. Names without a table are numbered by length and then by bytes.
  std::uint32_t resolve_names() {
    std::map<std::pair<std::size_t, std::string>, std::string> spellings;
    for (const Token& token : tokens_) {
      const std::string name = decode_name(token.text);
      const auto [entry, is_new] = spellings.try_emplace({name.size(), name}, token.text);
      if (!is_new && options_.dialect == AttDialect::kFoma) {
        reject_line(path_, token.line_number,
                    fmt::format("symbols {} and {} differ in foma, but not in a symbol table; rename one",
                                quote_text(entry->second), quote_text(token.text)));
      }
    }
    if (!has_table()) {
      for (const auto& [key, spelling] : spellings) symbol_names_.push_back(spelling);
    }
    std::map<std::string, std::uint32_t> symbols;
    for (std::uint32_t symbol = 0; symbol < symbol_names_.size(); ++symbol) {
      symbols.emplace(decode_name(symbol_names_[symbol]), symbol);
    }
    for (Token& token : tokens_) {
      const auto alias = options_.symbol_aliases.find(token.text);
      const auto entry = symbols.find(decode_symbol_name(
          alias == options_.symbol_aliases.end() ? token.text : alias->second, options_.dialect));
      if (entry == symbols.end()) reject_unknown_name(token);
      token.symbol = entry->second;
      // An escape of the table is literal if the file of foma has it too.
      if (options_.dialect == AttDialect::kFoma && alias == options_.symbol_aliases.end())
        symbol_names_[token.symbol] = token.text;
    }
    if (symbol_names_.size() > kMaxSymbolCount) remove_unused_names();
    return std::max<std::size_t>(symbol_names_.size(), 1);
  }

  [[noreturn]] void reject_unknown_name(const Token& token) const {
    if (token.text == "0" && !starts_at_state_zero(options_.dialect)) reject_number(token);
    throw UnknownSymbolError(
        fmt::format("{}: line {}: symbol {} is not in the symbol table{}", path_, token.line_number,
                    quote_text(token.text),
                    has_numerals_ ? "; the file has numbers, not names, and such a file needs no table" : ""),
        token.text);
  }

  void remove_unused_names() {
    std::map<std::uint32_t, std::uint32_t> new_symbols;
    for (const Token& token : tokens_) new_symbols[token.symbol] = 0;
    SymbolNames used_names;
    for (auto& [symbol, new_symbol] : new_symbols) {
      new_symbol = used_names.size();
      used_names.push_back(symbol_names_[symbol]);
    }
    for (Token& token : tokens_) token.symbol = new_symbols[token.symbol];
    symbol_names_ = std::move(used_names);
  }

  void allocate_rows(std::uint32_t symbol_count) {
    const std::uint64_t transition_count = std::uint64_t{state_count_} * symbol_count;
    if (state_count_ > 2 * line_count_ && transition_count > kMaxSparseTransitionCount) {
      reject_line(path_, highest_state_line_number_,
                  fmt::format("state {} is too large for a file of {} lines; number the states consecutively",
                              state_count_ - 1, line_count_));
    }
    rows_.symbol_count = symbol_count;
    reserve_table(rows_, std::uint64_t{state_count_} + 1, path_);  // Includes the sink.
    rows_.labels.assign(state_count_, 0);
    rows_.targets.assign(transition_count, kNoState);
    uses_.resize(state_count_);
  }

  void apply_line(const AttLine& line, const LineReader& reader) {
    reader.require_unchanged_file(line.state < state_count_ &&
                                  (!line.is_arc() || line.target < state_count_));
    if (!line.is_arc()) return set_label(line.state, line.is_final ? 1 : 0, reader);
    uses_[line.state].has_arc = true;
    if (!line.symbol.starts_with(kLabelNamePrefix)) return set_target(line, reader);
    const Label label = parse_label_name(line.symbol).value_or(0);
    if (label == 0) {
      reader.reject_line(fmt::format("symbol is {}, expected <label:1> to {}", quote_text(line.symbol),
                                     format_label_name(std::numeric_limits<Label>::max())));
    }
    set_label(line.state, label, reader);
    label_target_lines_.try_emplace(line.target, reader.get_line_number());
  }

  void set_label(StateId state, Label label, const LineReader& reader) {
    if (uses_[state].has_label && rows_.labels[state] != label) {
      reader.reject_line(
          fmt::format("state {} has label {} here and label {} on an earlier line (final is 1)", state, label,
                      rows_.labels[state]));
    }
    uses_[state].has_label = true;
    rows_.labels[state] = label;
  }

  void set_target(const AttLine& arc, const LineReader& reader) {
    const auto entry = token_indexes_.find(std::string(arc.symbol));
    reader.require_unchanged_file(entry != token_indexes_.end());
    StateId& target = rows_.get_row(arc.state)[tokens_[entry->second].symbol];
    if (target != kNoState && target != arc.target) {
      reader.reject_line(describe_nondeterminism(arc.state, quote_text(arc.symbol), target, arc.target));
    }
    target = arc.target;
    uses_[target].is_entered = true;
  }

  /// Gives the transitions of the wildcard to the names that only the table has. OpenFst has no wildcard.
  void expand_wildcard() {
    std::vector<bool> has_arc(rows_.symbol_count);
    for (const Token& token : tokens_) has_arc[token.symbol] = true;
    for (const Token& token : tokens_) {
      if (!is_wildcard_name(token.text)) continue;
      for (std::uint32_t symbol = 0; symbol < symbol_names_.size(); ++symbol) {
        if (has_arc[symbol] || !is_matched_by_wildcard(symbol_names_[symbol])) continue;
        if (token.text != kIdentityName) {
          reject_line(
              path_, token.line_number,
              fmt::format("{} would map the symbol {}, which has no arc, to another; expected an acceptor",
                          token.text, quote_text(symbol_names_[symbol])));
        }
        for (StateId state = 0; state < state_count_; ++state)
          rows_.get_row(state)[symbol] = rows_.get_row(state)[token.symbol];
      }
    }
  }

  /// Returns the number for the sink: that of a state that exists only to end label arcs, or else a new one.
  StateId select_sink() const {
    StateId sink = state_count_;
    for (const auto& [state, line_number] : label_target_lines_) {
      if (rows_.labels[state] != 1 || uses_[state].has_arc) {
        reject_line(path_, line_number,
                    fmt::format("label arc has target {}, expected a final state without arcs", state));
      }
      if (!uses_[state].is_entered) sink = state;
    }
    if (!options_.may_renumber_states || sink < state_count_) return sink;
    // The dead state may be there without its loops, or as a gap in the numbers.
    for (sink = 0; sink < state_count_ && (uses_[sink].has_arc || rows_.labels[sink] != 0);) ++sink;
    return sink;
  }

  void complete_rows() {
    const StateId sink = select_sink();
    const std::uint32_t sink_row_size = sink < state_count_ ? rows_.symbol_count : 0;
    const bool needs_sink = state_count_ == 0 || (sink < state_count_ && uses_[sink].is_entered) ||
                            std::ranges::count(rows_.targets, kNoState) > sink_row_size;
    rows_.resize_rows(std::max(state_count_, sink + 1), rows_.symbol_count);
    rows_.labels[sink] = 0;
    std::ranges::fill(rows_.get_row(sink), sink);
    std::ranges::replace(rows_.targets, kNoState, sink);
    if (!needs_sink && (sink + 1 >= state_count_ || options_.may_renumber_states)) remove_state(sink);
  }

  /// Gives the number of the unreachable `state` to the last state.
  void remove_state(StateId state) {
    const StateId last_state = rows_.get_row_count() - 1;
    if (state != last_state) {
      rows_.labels[state] = rows_.labels[last_state];
      std::ranges::copy(rows_.get_row(last_state), rows_.get_row(state).begin());
      std::ranges::replace(rows_.targets, last_state, state);
      if (start_state_ == last_state) start_state_ = state;
    }
    rows_.resize_rows(last_state, rows_.symbol_count);
  }

  const std::string& path_;
  const InputFile file_;
  const TextOptions& options_;

  // The results of the first pass.
  std::uint64_t line_count_ = 0;
  StateId first_state_ = 0;
  std::uint64_t first_line_number_ = 0;
  StateId state_count_ = 0;
  std::uint64_t highest_state_line_number_ = 0;
  bool has_state_zero_ = false;
  bool has_numerals_ = false;  ///< And no other symbols.
  std::vector<Token> tokens_;
  boost::unordered_flat_map<std::string, std::size_t> token_indexes_;

  std::set<std::string> numbered_names_;  ///< The decoded names that a table numbers above 0.
  SymbolNames symbol_names_;
  StateId start_state_ = 0;
  DenseRows rows_;
  std::vector<StateUse> uses_;
  std::map<StateId, std::uint64_t> label_target_lines_;
};

}  // namespace

AttAcceptor read_att(const std::string& path, const TextOptions& options, const TextOptions& sidecar_table) {
  return AttReader(path, options).read_acceptor(sidecar_table);
}

}  // namespace dfamin
