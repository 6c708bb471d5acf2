// Everything that the verifier reads: rows, the columns of the certificate, and a saved position.
// StoredProof::get_verdict expects the original output and state map of any accepted proof.
#include "tests/fuzz/fuzz_target.h"
#include "tests/verify/stored_proof.h"

namespace dfamin {

void fuzz_input(ByteReader input) {
  GTEST_FLAG_SET(break_on_failure, true);
  const auto seed = input.read_value<std::uint8_t>();
  std::mt19937 random(seed);
  std::vector<RoundRule> rules{{1, JumpRule::kDistance}, {2, JumpRule::kPathHash}};
  rules.resize(read_below(input, 3));
  StoredProof stored(build_proof(generate_automaton(random, 40), rules, seed), read_below(input, 2) != 0);
  RunOptions options{.rank_count = 1 + read_below(input, 2), .batch_bytes = read_below(input, 2)};

  std::vector<Bytes> saves;
  if (read_below(input, 2) == 0) {
    const std::vector<Dataset*> datasets = stored.list_datasets();
    Dataset& dataset = *datasets[read_below(input, datasets.size())];
    SegmentRef& segment = dataset[read_below(input, dataset.size())].segment;
    segment = store_mutated_segment(input, stored.store, segment);
  } else {
    const auto record_save = [&](Bytes save) { saves.push_back(std::move(save)); };
    require_property(stored.get_verdict({.batch_bytes = 1, .save_progress = record_save}) == kAccepted);
    Bytes& save = saves[read_below(input, saves.size())];
    mutate_bytes(input, save);
    options.saved_progress = save;
  }
  stored.get_verdict(options);
}

}  // namespace dfamin
