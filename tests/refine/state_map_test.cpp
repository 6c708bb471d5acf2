// Records random histories of splits, numbers the result, and compares it with a sequential model.
#include "refine/output/state_map.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

#include "automaton/record_piece.h"
#include "base/memory_store.h"
#include "base/record_codec.h"
#include "collective/in_process.h"
#include "refine/certificate/certificate_recorder.h"
#include "rows/lineage.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using Random = std::mt19937_64;

struct History {
  Shape shape;
  std::vector<std::vector<BlockId>> round_blocks;  ///< The block of each state after each round.
  std::vector<StateNumber> block_counts;
  std::vector<Lineage> lineage{{}};     ///< By block.
  std::vector<StateCount> birth_sizes;  ///< By block.
};

/// Each round moves some members of each block, but never all, to new blocks. The last round moves none.
History make_history(StateCount state_count, std::uint32_t round_count, Random& random) {
  History history{{state_count, 1, random() % state_count}};
  std::vector<BlockId> blocks(state_count);
  for (StateId state = 0; state < state_count; ++state)
    blocks[state] = state != history.shape.start_state && random() % 8 == 0 ? kNoBlock : kRootBlock;
  history.birth_sizes.push_back(state_count + 1);
  for (std::uint32_t round = 0; round < round_count; ++round) {
    std::map<StateId, std::vector<StateId>> block_members;
    for (StateId state = 0; state < state_count; ++state) {
      if (blocks[state] != kNoBlock && round + 1 < round_count) block_members[blocks[state]].push_back(state);
    }
    for (auto& [parent, members] : block_members) {
      std::ranges::shuffle(members, random);
      for (std::size_t count = random() % members.size(); count > 0;) {
        const std::size_t size = 1 + random() % (1 + count / (1 + random() % 20)) % count;
        for (const std::size_t end = count - size; count > end;)
          blocks[members[--count]] = BlockId(history.lineage.size());
        history.lineage.push_back({parent, round});
        history.birth_sizes.push_back(size);
      }
    }
    history.round_blocks.push_back(blocks);
    history.block_counts.push_back(history.lineage.size());
  }
  return history;
}

RoundRule get_rule(std::uint32_t round) {
  if (round % 2 != 0) return {round, JumpRule::kDistance};
  return {round, JumpRule::kPathHash, {{0, 1}, {0, 0}}};
}

/// Calls `visit(block, record)` for each record that `state` has in `round`.
void visit_records(const History& history, StateId state, std::uint32_t round, auto visit) {
  const bool is_distance = get_rule(round).rule == JumpRule::kDistance;
  const std::array<CertificateRecord, 2> columns{
      CertificateRecord{round, is_distance ? RecordKind::kSource : RecordKind::kAddend},
      CertificateRecord{round, RecordKind::kValue, static_cast<std::uint16_t>(is_distance ? 0 : state % 2)}};
  for (CertificateRecord record : columns) {
    const BlockId block = history.round_blocks[record.kind == RecordKind::kValue ? round : round - 1][state];
    const std::uint64_t hash =
        mix_bits(mix_bits(block) + 8 * round + 2 * record.lane + (record.kind == RecordKind::kValue));
    record.value = hash | kDistanceLengthUnit;
    if (!is_distance && record.kind == RecordKind::kValue && hash % 5 == 0) record.value = 0;
    if (block != kNoBlock && hash % 3 != 0) visit(block, record);
  }
}

struct Numbering {
  Shape shape;
  std::vector<StateId> state_map;
  std::vector<std::pair<StateId, std::uint32_t>> lineage;
  std::vector<std::vector<CertificateRecord>> records;
};

Numbering number_sequentially(const History& history) {
  Numbering result{history.shape};
  std::vector<StateId> output_states(history.lineage.size(), kNoState);
  std::vector<BlockId> output_blocks;
  for (const BlockId block : history.round_blocks.back()) {
    if (block != kNoBlock && output_states[block] == kNoState) {
      output_states[block] = output_blocks.size();
      output_blocks.push_back(block);
    }
    result.state_map.push_back(block == kNoBlock ? kNoState : output_states[block]);
  }
  result.shape = {output_blocks.size(), 1, result.state_map[history.shape.start_state]};
  for (const BlockId block : output_blocks) {
    const auto [parent, birth_round] = history.lineage[block];
    result.lineage.emplace_back(parent == kNoState ? kNoState : output_states[parent], birth_round);
  }
  std::map<std::pair<StateId, RecordColumn>, CertificateRecord> records;
  for (std::uint32_t round = 1; round <= history.lineage.back().birth_round; ++round) {
    for (StateId state = 0; state < history.shape.state_count; ++state) {
      visit_records(history, state, round, [&](BlockId block, const CertificateRecord& record) {
        records[{output_states[block], {round, record.kind, record.lane}}] = record;
      });
    }
  }
  result.records.resize(output_blocks.size());
  for (const auto& [key, record] : records) result.records[key.first].push_back(record);
  return result;
}

Partition make_partition(const History& history, const Shard& shard) {
  Partition partition(shard.local_state_count);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    StateBlock& member = partition[index] = {};
    member.block = history.round_blocks.back()[shard.get_state(index)];
    if (member.block == kNoBlock) continue;
    member.parent_block = BlockId(history.lineage[member.block].parent);
    member.size_class = history.birth_sizes[member.block] == 1 ? SizeClass::kLeaf : SizeClass::kLight;
  }
  return partition;
}

void record_round(const History& history, const RefineContext& context, CertificateRecorder& recorder,
                  BlockRecords::RunVisitor log_run) {
  const Shard& shard = context.shard;
  const std::uint32_t round = context.checkpoint.progress.round;
  recorder.start_round(get_rule(round).rule, get_rule(round).lanes);
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    visit_records(history, shard.get_state(index), round,
                  [&](BlockId block, const CertificateRecord& record) {
                    if (record.kind == RecordKind::kValue)
                      return recorder.stage_value(index, record.value, record.lane);
                    recorder.add_record(record.kind, block, record.value);
                  });
  }
  recorder.finish_round([&](LocalIndex index) { return history.round_blocks[round][shard.get_state(index)]; },
                        log_run);
}

/// Runs the rounds of a History in epochs, each on random ranks.
class RecordedJob final : ProgressSink {
 public:
  RecordedJob(const History& history, Random& random) : history_(history), random_(random) {
    checkpoint_.progress = {.round = 1, .block_count = history.lineage.size()};
    checkpoint_.block_counts = history.block_counts;
  }

  /// Continues up to `end_round`, and numbers the result if that is the last.
  void run_epoch(std::uint32_t end_round) {
    std::vector<Rank> ranks(1 + random_() % 7);
    std::iota(ranks.begin(), ranks.end(), 0);
    std::vector<MemoryShare> shares(ranks.size());
    for (MemoryShare& share : shares) share = random_() % 2 == 0 ? kFullShare : 1 + random_() % kFullShare;
    const Placement placement(history_.shape, ranks, shares);
    const RefineOptions options{.batch_record_count = 1U << (3 + random_() % 16)};
    const RankMemory memory{std::uint64_t{1} << random_() % 30, &scratch_space_};
    const Checkpoint resumed = checkpoint_;
    const std::vector<Bytes> resumed_log = log_;
    run_in_process(ranks.size(), [&](Communicator& communicator) {
      Shard shard(communicator, store_, placement);
      shard.memory = memory;
      Checkpoint checkpoint = resumed;
      InputRows input;
      const RefineContext context{shard, options, input, checkpoint, *this};
      CertificateRecorder recorder(context);
      for (std::size_t index = shard.rank; index < resumed_log.size(); index += shard.rank_count)
        recorder.restore_records(resumed_log[index]);
      for (; checkpoint.progress.round < end_round; ++checkpoint.progress.round) {
        record_round(history_, context, recorder, [&](ByteSpan run) {
          const std::scoped_lock lock(log_mutex_);
          log_.emplace_back(run);
        });
      }
      if (end_round == history_.round_blocks.size()) {
        StateMap state_map(context, make_partition(history_, shard), recorder.take_records());
        state_map.start_writes(context);
        state_map.commit_writes(context);
      }
      context.commit_checkpoint();
    });
  }

  Numbering load_numbering() {
    const Quotient& quotient = checkpoint_.quotient;
    Numbering result{quotient.output.shape};
    visit_pieces(store_, quotient.state_map, [&](const Piece& piece) {
      std::ranges::copy(decode_records(piece.encoded.bytes).reinterpret_as<StateId>(),
                        std::back_inserter(result.state_map));
    });
    visit_pieces(store_, quotient.lineage, [&](const Piece& piece) {
      for (const Lineage entry : decode_records(piece.encoded.bytes).reinterpret_as<Lineage>())
        result.lineage.emplace_back(entry.parent, entry.birth_round);
    });
    visit_pieces(store_, quotient.records, [&](const Piece& piece) {
      EXPECT_EQ(piece.first_state, result.records.size());
      const RecordPiece records = decode_record_piece(piece.encoded.bytes, piece.row_count);
      for (std::size_t row = 0; row < piece.row_count; ++row)
        result.records.emplace_back(records.get_records(row).begin(), records.get_records(row).end());
    });
    return result;
  }

 private:
  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& checkpoint) override { checkpoint_ = checkpoint; }

  const History& history_;
  Random& random_;
  MemoryStore store_;
  TemporaryDirectory directory_;
  ScratchSpace scratch_space_{directory_.get_path() / "scratch"};
  Checkpoint checkpoint_;
  std::mutex log_mutex_;
  std::vector<Bytes> log_;
};

TEST(StateMapTest, EqualsSequentialNumberingOnAnyRanksAndAfterRecoveries) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Random random(seed);
    const std::uint32_t round_count = 2 + random() % 6;
    const History history =
        make_history(seed % 50 == 0 ? 200'000 : 1 + random() % (1U << seed % 13), round_count, random);
    RecordedJob job(history, random);
    for (std::uint32_t round = 2; round < round_count; ++round) {
      if (seed % 3 == 0 && random() % 2 == 0) job.run_epoch(round);
    }
    job.run_epoch(round_count);
    const Numbering expected = number_sequentially(history);
    const Numbering actual = job.load_numbering();
    ASSERT_EQ(actual.shape, expected.shape);
    ASSERT_TRUE(actual.state_map == expected.state_map);
    ASSERT_TRUE(actual.lineage == expected.lineage);
    ASSERT_TRUE(actual.records == expected.records);
  }
}

TEST(RecordPieceTest, RestoresRecordsInOrder) {
  const CertificateRecord source{3, RecordKind::kSource, 0, pack_pair(700, 0xFF12)};
  const CertificateRecord value{3, RecordKind::kValue, 0, UINT64_MAX};
  const CertificateRecord hash{1U << 20, RecordKind::kValue, kMaxLaneCount - 1, 0};
  const Bytes encoded = encode_record_piece({{0, 3, 3, 4}, {hash, value, source, value}});
  const RecordPiece piece = decode_record_piece(encoded, 3);
  EXPECT_TRUE(piece.offsets == (Buffer<std::uint32_t>{0, 3, 3, 4}));
  EXPECT_TRUE(piece.records == (Buffer<CertificateRecord>{source, value, hash, value}));
  EXPECT_THROW(decode_record_piece(encoded, 2), CorruptDataError);
  EXPECT_THROW(decode_record_piece(ByteSpan(encoded).first(encoded.size() - 1), 3), CorruptDataError);
}

}  // namespace
}  // namespace dfamin
