// golden/NAME.VERSION holds one sample in one version of a stored format. The file of a released version
// never changes. After raising a version, run this test with DFAMIN_WRITE_GOLDEN_FILES=1 to add the missing
// file.
#include <gmock/gmock.h>

#include "automaton/stored_numbers.h"
#include "base/file.h"
#include "base/format_version.h"
#include "base/memory_store.h"
#include "base/record_codec.h"
#include "cluster/membership/records.h"
#include "job/records/checkpoint_store.h"
#include "job/records/manifests.h"
#include "job/records/part_table.h"
#include "records/record_file.h"
#include "rows/row_codec.h"
#include "rows/row_set.h"
#include "rows/stored_automaton.h"
#include "shardfile/shard_piece.h"
#include "storage/fragment_record.h"
#include "tests/records/sample_records.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

const SegmentRef kSegment{{1, 2, 3}, 4};
const Dataset kDataset{{kSegment, 5, 6, 7}, {{{8, 9, 10}, 11}, 6, 12, 13}};
constexpr Shape kShape{300, 5, 7};

template <typename Values>
Bytes copy_bytes(const Values& values) {
  return Bytes(std::as_bytes(std::span(values)));
}

/// Returns the golden file of the current `version`, whose encoding of the sample is `encoded`.
Bytes read_current_file(const std::string& name, std::uint32_t version, ByteSpan encoded) {
  const fs::path path = fs::path(GOLDEN_DIRECTORY) / fmt::format("{}.{}", name, version);
  if (!fs::exists(path) && std::getenv("DFAMIN_WRITE_GOLDEN_FILES") != nullptr)
    write_file_atomically(path, std::string(view_as_text(encoded)));
  return copy_bytes(read_file(path));
}

void expect_unchanged(const std::string& name, std::uint32_t version, const Bytes& encoded) {
  EXPECT_TRUE(read_current_file(name, version, encoded) == encoded)
      << name << " changed without a new version";
}

std::vector<Bytes> read_all_versions(const std::string& name) {
  std::vector<Bytes> contents;
  for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(GOLDEN_DIRECTORY), {})) {
    if (path.stem() == name) contents.push_back(copy_bytes(read_file(path)));
  }
  EXPECT_FALSE(contents.empty()) << name;
  return contents;
}

std::uint32_t read_version(ByteSpan encoded) { return ByteReader(encoded).read_value<std::uint32_t>(); }

/// Skips the versions after that of a sample, which have 64-bit state numbers or further datasets.
Bytes raise_version(Bytes encoded, unsigned step = 2) {
  encoded[0] = static_cast<std::byte>(read_version(encoded) + step);
  return encoded;
}

class GoldenTest : public testing::Test {
 protected:
  SegmentRef store_bytes(Bytes content) {
    return store.put_segment(std::move(content), Retention::kInput).get();
  }
  Bytes load_bytes(const SegmentRef& segment) {
    return Bytes(store.read_ranges(std::array{SegmentRange{segment, 0, segment.size}})[0].bytes);
  }

  /// A golden manifest includes its slice table. Returns a segment with the next version of the manifest.
  SegmentRef check_manifest(const std::string& name, const SegmentRef& segment) {
    const Bytes content = read_slices(store, segment);
    expect_unchanged(name, read_version(content), load_bytes(segment));
    EXPECT_THROW(read_slices(store, store_bytes(raise_version(load_bytes(segment)))),
                 UnsupportedVersionError);
    return SliceWriter(store, Retention::kInput)
        .write_slices(raise_version(content, name == "result-manifest" ? 3 : 2));
  }

  MemoryStore store{/*is_remote=*/true};
};

TEST_F(GoldenTest, InputManifest) {
  const SegmentRef newer =
      check_manifest("input-manifest", write_input_manifest(store, {{kShape, kDataset}, 42}));
  EXPECT_THROW(read_input_manifest(store, newer), UnsupportedVersionError);
  for (const Bytes& golden : read_all_versions("input-manifest")) {
    const InputManifest manifest = read_input_manifest(store, store_bytes(golden));
    EXPECT_EQ(manifest.automaton.shape, kShape);
    EXPECT_TRUE(copy_bytes(manifest.automaton.rows) == copy_bytes(kDataset));
    EXPECT_EQ(manifest.checksum, 42);
  }
}

TEST_F(GoldenTest, ResultManifest) {
  const SegmentRef newer =
      check_manifest("result-manifest", write_result_manifest(store, {42, kDataset, {kDataset[1]}}));
  EXPECT_THROW(read_result_manifest(store, newer), UnsupportedVersionError);
  for (const Bytes& golden : read_all_versions("result-manifest")) {
    const ResultManifest manifest = read_result_manifest(store, store_bytes(golden));
    EXPECT_EQ(manifest.digest, 42);
    EXPECT_TRUE(copy_bytes(manifest.row_index) == copy_bytes(kDataset));
    EXPECT_TRUE(copy_bytes(manifest.state_map_index) == copy_bytes(Dataset{kDataset[1]}));
  }
}

TEST_F(GoldenTest, ResultManifestWithTables) {
  check_manifest("shard-result-manifest",
                 write_result_manifest(store, {42, {}, {}, kDataset, {kDataset[1]}}));
  for (const Bytes& golden : read_all_versions("shard-result-manifest")) {
    const ResultManifest manifest = read_result_manifest(store, store_bytes(golden));
    EXPECT_TRUE(copy_bytes(manifest.state_id_index) == copy_bytes(kDataset));
    EXPECT_TRUE(copy_bytes(manifest.label_table_index) == copy_bytes(Dataset{kDataset[1]}));
  }
}

TEST_F(GoldenTest, ShardPiece) {
  const ShardPiece expected{{7, UINT64_MAX}, {2, 3}, {0, 1, 0}, {4, 1}, {UserId{3} << 40, 7}};
  const Bytes encoded = encode_shard_piece(expected);
  read_current_file("shard-piece", read_piece_header(encoded).version, encoded);
  for (const Bytes& golden : read_all_versions("shard-piece")) {
    ShardPiece piece;
    decode_shard_piece(golden, kShape.symbol_count, piece);
    EXPECT_TRUE(encode_shard_piece(piece) == encoded);
    EXPECT_EQ(checksum_piece(piece), 0x16304858F56E6D34U);
  }
}

TEST_F(GoldenTest, ShardMapping) {
  const Buffer<UserId> ids{7, UINT64_MAX};
  LabelTable table;
  for (const RuleId rule_id : {0U, UINT32_MAX}) table.add_rule(1, rule_id);
  expect_unchanged("mapping-manifest", 1,
                   load_bytes(write_mapping_manifest(store, {2, 1, kDataset, {kDataset[1]}})));
  EXPECT_TRUE(decode_id_piece({0, 2, share_bytes(read_current_file("id-piece", 1, encode_id_piece(ids)))}) ==
              ids);
  LabelTable decoded;
  decode_label_piece(
      {0, 1, share_bytes(read_current_file("label-piece", 1, encode_label_piece(table, 1, 1)))}, 1, decoded);
  EXPECT_TRUE(std::ranges::equal(decoded.find_rules(1), table.find_rules(1)));
}

/// The versions of `name` before 10 are those of earlier engines, whose jobs recompute from their inputs.
void check_checkpoint(const std::string& name, const Checkpoint& checkpoint) {
  const Bytes encoded = encode_checkpoint(checkpoint);
  expect_unchanged(name, read_version(encoded), encoded);
  EXPECT_TRUE(encode_checkpoint(decode_checkpoint(encoded)) == encoded);
  EXPECT_THROW(decode_checkpoint(raise_version(encoded)), NewerVersionError);
  for (const Bytes& golden : read_all_versions(name)) {
    if (read_version(golden) >= 10) {
      EXPECT_TRUE(encode_checkpoint(decode_checkpoint(golden)) == encoded);
    } else {
      EXPECT_THROW(decode_checkpoint(golden), UnsupportedVersionError);
    }
  }
}

TEST_F(GoldenTest, Checkpoint) {
  Checkpoint checkpoint{
      .input = {kShape, kDataset}, .input_checksum = 42, .progress = {Phase::kRounds, 2, 9}};
  checkpoint.log.resize(1);
  checkpoint.quotient.rules = {{1, JumpRule::kDistance}, {2, JumpRule::kPathHash, {{3, 1}, {4, 0}}}};
  check_checkpoint("checkpoint", checkpoint);
}

TEST_F(GoldenTest, CheckpointWith64BitIds) {
  Checkpoint checkpoint{.input = {{StateNumber{1} << 40, 5, 7}, kDataset}, .id_width = IdWidth::k64};
  checkpoint.block_counts = {2, StateNumber{1} << 33};
  check_checkpoint("checkpoint-id64", checkpoint);
}

// The encoders of pieces may improve within a version, so their bytes are not compared.
TEST_F(GoldenTest, SegmentOfRows) {
  Automaton automaton{kShape, {kShape.symbol_count}};
  for (StateId state = 0; state < kShape.state_count; ++state) {
    automaton.rows.labels.push_back(state % 3);
    for (StateId symbol = 0; symbol < kShape.symbol_count; ++symbol)
      automaton.rows.targets.push_back(symbol == state % 5 ? state * 7 % kShape.state_count : state / 100);
  }
  StoredAutomaton stored = store_automaton(store, automaton);
  const Bytes encoded = load_bytes(stored.rows.at(0).segment);
  read_current_file("row-segment", read_version(encoded), encoded);
  EXPECT_THROW(parse_segment(share_bytes(raise_version(encoded))), UnsupportedVersionError);
  for (const Bytes& golden : read_all_versions("row-segment")) {
    stored.rows[0].segment = store_bytes(golden);
    EXPECT_TRUE(load_automaton(store, stored) == automaton);
  }
}

/// The version of this file is its PieceForm. The rows use symbol sets, and each kind of sequential target.
TEST_F(GoldenTest, PieceOfRows) {
  DenseRows expected{/*symbol_count=*/6};
  for (StateId row = 0; row < 400; ++row) {
    const StateId shared = 70'000 + row / 7 * 2;
    expected.labels.push_back(row % 50 == 0 ? 1000 * row : 0);
    expected.targets.append(std::array{900'000 + row, shared, 5U, shared, row / 3 * 3, row / 90 * 100'003});
  }
  PackedRows packed;
  pack_rows(expected, packed);
  const Bytes encoded = encode_rows(packed, /*compress=*/true);
  read_current_file("row-piece", std::to_integer<std::uint32_t>(encoded[0]), encoded);
  for (const Bytes& golden : read_all_versions("row-piece")) {
    DenseRows actual;
    decode_rows(golden, expected.symbol_count, packed);
    unpack_rows(packed, actual);
    EXPECT_TRUE(actual == expected);
  }
}

TEST_F(GoldenTest, PieceOfScatteredTargets) {
  DenseRows expected{/*symbol_count=*/2};
  for (StateId row = 0; row < 100; ++row) {
    expected.labels.push_back(0);
    expected.targets.append(std::array{row * 7 % 20 * 5'000'000 + row, row * 2'654'435'761U % 100'000'000});
  }
  PackedRows packed;
  pack_rows(expected, packed);
  ByteWriter writer;
  encode_rows(packed, /*compress=*/true, writer, /*has_scattered_targets=*/true);
  const Bytes encoded = writer.take_bytes();
  read_current_file("scattered-piece", std::to_integer<std::uint32_t>(encoded[0]), encoded);
  for (const Bytes& golden : read_all_versions("scattered-piece")) {
    DenseRows actual;
    decode_rows(golden, expected.symbol_count, packed);
    unpack_rows(packed, actual);
    EXPECT_TRUE(actual == expected);
  }
}

TEST_F(GoldenTest, SegmentOfPermutedRows) {
  RowSet expected(/*symbol_count=*/3);
  expected.append_rows(std::array<StateId, 3>{9, 2, 5}, {3, {0, 7, 0}, {1, 8, 1, 1, 8, 4, 6, 6, 6}});
  RowSetCodec codec({.state_count = 10, .symbol_count = 3});
  SegmentBuilder builder;
  builder.add_piece(0, 3, codec.encode_piece(expected, list_indexes(3)));
  const Bytes encoded = builder.take_segment();
  read_current_file("permuted-row-segment", read_version(encoded), encoded);
  for (const Bytes& golden : read_all_versions("permuted-row-segment")) {
    const RowSet& actual = codec.unpack_piece(parse_segment({.bytes = golden}).at(0));
    EXPECT_TRUE(actual.states == expected.states && actual.rows == expected.rows);
  }
}

TEST_F(GoldenTest, SegmentOfAColumn) {
  Buffer<StateId> column;
  for (StateId state = 0; state < kShape.state_count; ++state) column.push_back(state * state / 100);
  SegmentBuilder builder;
  builder.add_piece(0, column.size(), encode_records(column, RecordCoding::kStable));
  DatasetSegment extent = builder.get_extent();
  const Bytes encoded = builder.take_segment();
  read_current_file("column-segment", read_version(encoded), encoded);
  for (const Bytes& golden : read_all_versions("column-segment")) {
    extent.segment = store_bytes(golden);
    EXPECT_TRUE(load_column<StateId>(store, {extent}) == column);
  }
}

// Covers the locator, the checksums and the erasure code.
TEST_F(GoldenTest, Fragments) {
  ByteWriter writer;
  write_segments(writer, kDataset, IdWidth::k32);
  const Bytes content = writer.take_bytes();
  const storage::Locator locator{1, 2, 3, 0, 0b11111, 4, 3, 5, Retention::kResult};
  const SegmentRef segment{std::bit_cast<decltype(SegmentRef::locator)>(locator), content.size()};
  Bytes pack;
  for (const Bytes& record : storage::encode_segment(42, segment, content)) pack.append(record);
  expect_unchanged("fragments", view_as_text(pack)[7] - '0', pack);
  for (const Bytes& golden : read_all_versions("fragments"))
    EXPECT_EQ(storage::parse_record_header(golden).value().segment, segment);
}

// Covers the code over GF(2^16), with indexes in and beyond its subfield.
TEST_F(GoldenTest, WideFragments) {
  ByteWriter writer;
  write_segments(writer, kDataset, IdWidth::k32);
  const Bytes content = writer.take_bytes();
  const storage::FragmentId segment{42, {{1, 2, 3}, content.size()}};
  std::vector<storage::FragmentId> fragments;
  for (const NodeId node : {0, 4, 5, 255, 256, 999, 40'000})
    fragments.push_back(segment.make_wide_id(5, node));
  Bytes pack;
  for (const Bytes& record : storage::encode_fragments(fragments, content)) pack.append(record);
  expect_unchanged("wide-fragments", view_as_text(pack)[7] - '0', pack);
}

// The stripes are derived from the log, and locate the stored fragments.
TEST_F(GoldenTest, PlacementLog) {
  using Kind = storage::PlacementEvent::Kind;
  std::vector<storage::PlacementEvent> joins;
  for (NodeId node = 0; node < 70; ++node) joins.push_back({.node = node, .domains = {node % 3, node / 2}});
  std::string encoded = storage::PlacementLog().encode_extended(joins);
  for (const storage::PlacementEvent& event :
       {storage::PlacementEvent{0, Kind::kLeave, 5}, {0, Kind::kSpreadByPosition}})
    encoded = storage::PlacementLog(encoded).encode_extended({&event, 1});
  std::vector<storage::PlacementEvent> outage = {{0, Kind::kAdoptLossModel}};
  for (NodeId node = 50; node < 70; ++node) outage.push_back({0, Kind::kSuspend, node, joins[node].domains});
  encoded = storage::PlacementLog(encoded).encode_extended(outage);
  const auto append_version = [&](Kind kind, NodeId begin, NodeId end,
                                  std::vector<storage::PlacementEvent> events = {}) {
    for (NodeId node = begin; node < end; ++node) events.push_back({0, kind, node, {node % 3, node / 2}});
    encoded = storage::PlacementLog(encoded).encode_extended(events);
  };
  append_version(Kind::kJoin, 50, 72, {{0, Kind::kAdoptMarginRule}});
  append_version(Kind::kSuspend, 10, 30, {{0, Kind::kMarkFull, 40}});
  append_version(Kind::kJoin, 72, 75, {{0, Kind::kRetire, 10}, {0, Kind::kUnmarkFull, 40}});
  append_version(Kind::kLeave, 0, 1, {{0, Kind::kEvacuate}});
  append_version(Kind::kJoin, 11, 30);
  // Alternating zones of three nodes, and then a retirement that leaves one stripe.
  std::vector<storage::PlacementEvent> racks = {{0, Kind::kAdoptWorstLossRule}};
  for (NodeId node = 0; node < 75; ++node) racks.push_back({0, Kind::kJoin, node, {node % 25, node}});
  encoded = storage::PlacementLog(encoded).encode_extended(racks);
  append_version(Kind::kLeave, 32, 75, {{0, Kind::kEvacuate}});
  append_version(Kind::kSuspend, 7, 8);
  append_version(Kind::kRetire, 7, 8);
  append_version(Kind::kJoin, 7, 8);
  expect_unchanged("placement-log", read_version(view_as_bytes(encoded)), copy_bytes(encoded));
  for (const Bytes& golden : read_all_versions("placement-log")) {
    const storage::PlacementLog log(view_as_text(golden));
    std::string stripes;
    for (std::uint32_t version = 1; version <= log.get_version(); ++version) {
      for (const storage::Stripe& stripe : log.get_stripes(version))
        stripes += json(stripe.slots).dump() + "\n";
    }
    expect_unchanged("stripes", read_version(golden), copy_bytes(stripes));
  }
}

const std::set<std::string> kDroppedFields{"/memory/loss_count", "/memory/loss_checkpoint"};

/// Within a version, a JSON record may gain fields that have defaults. It loses only those of
/// `kDroppedFields`.
template <typename Record>
void check_json_record(const std::string& name, const Record& sample) {
  const std::string encoded = encode_record(sample);
  json newer = json::parse(encoded);
  read_current_file(name, newer["version"], view_as_bytes(encoded));
  newer["version"] = newer["version"].get<int>() + 1;
  EXPECT_THROW(decode_record(newer.dump()), UnsupportedVersionError);
  for (const Bytes& golden : read_all_versions(name)) {
    json fields = decode_record(std::string(view_as_text(golden)));
    fields.erase("version");
    for (const json& change : json::diff(fields, fields.get<Record>()))
      EXPECT_TRUE(change["op"] == "add" || kDroppedFields.contains(change["path"])) << name << change;
  }
}

TEST_F(GoldenTest, JobRecords) {
  JobRecord job{.state = JobState::kComplete, .specification = {kShape, kSegment, 42}, .result = kSegment};
  job.plan.participants.push_back({1, 2, 3, 4});
  job.add_recovery({5, "rounds", "node 1 stopped", 6.5});
  check_json_record("job-record", job);
  check_json_record("progress-record",
                    ProgressRecord{.checkpoint = kSegment, .current = {Phase::kOutput, 2}});
  check_json_record("part-record", PartRecord{.range = {kShape, 1, 2}, .checksum = 42, .manifest = kSegment});
}

TEST_F(GoldenTest, RecordFile) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "log";
  RecordFile file(directory.get_path());
  const std::uint64_t digest = save_sample_changes(file).back();
  const Bytes encoded = copy_bytes(read_file(path));
  expect_unchanged("record-file", read_version(ByteSpan(encoded).subspan(sizeof(std::uint32_t))), encoded);
  for (const Bytes& golden : read_all_versions("record-file")) {
    write_file_atomically(path, view_as_text(golden));
    const StoreContent content = RecordFile(directory.get_path()).load_content();
    EXPECT_EQ(content.state, (StoreState{{20, 22}, true}));
    EXPECT_EQ(content.records.get_digest(), digest);
  }
}

TEST_F(GoldenTest, StateFile) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "state.json";
  write_state_file(path, {{"address", NodeAddress{1, "host", 2, 3, 4, 5}}});
  json state = read_state_file(path).value();
  expect_unchanged("checksummed-state-file", state["version"], copy_bytes(read_file(path)));
  state.erase("checksum");  // Releases up to 0.3.0 neither write nor read it.
  expect_unchanged("state-file", state["version"], copy_bytes(state.dump(2)));
  write_file_atomically(path, state.dump(2));
  EXPECT_TRUE(read_state_file(path).value() == state);
  state["version"] = state["version"].get<int>() + 1;
  write_file_atomically(path, state.dump());
  EXPECT_THROW(read_state_file(path), UnsupportedVersionError);
}

}  // namespace
}  // namespace dfamin
