#include <atomic>

#include "api/protocol.h"
#include "base/hash.h"
#include "base/record_codec.h"
#include "client/download.h"
#include "client/resend_policy.h"
#include "client/upload.h"
#include "rows/input_segments.h"
#include "rows/part_writer.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "tests/api/mock_cluster.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using testing::Return;
using testing::Unused;

/// Incompressible rows of this shape fill several segments and more than one download window.
constexpr Shape kShape{.state_count = 140'000, .symbol_count = 64};
constexpr JobId kJobId = 7;
constexpr RowHashKey kHashKey{1, 2};
constexpr unsigned kThreadCount = 2;

void ignore_progress(StateNumber /*state_count*/) {}

SegmentReceipt make_receipt(ByteSpan segment) {
  const ValidSegment valid = validate_input_segment(segment, kShape, kHashKey);
  const auto& range = valid.summary.range;
  return {range.first_state, range.get_end_state(), valid.digest, valid.hash, "token"};
}

ResultPiece attach_digest(const Piece& piece) {
  PackedRows packed;
  DenseRows rows;
  decode_rows(piece.encoded.bytes, kShape.symbol_count, packed);
  unpack_rows(packed, rows);
  return {piece, digest_rows(kShape, piece.first_state, rows)};
}

class TransferTest : public testing::Test {
 public:
  TransferTest() {
    const std::unique_ptr<PartSink> writer =
        create_part_writer(input_path, kShape, {0, kShape.state_count}, kThreadCount);
    constexpr StateId kBatchRowCount = 1000;
    for (StateId state = 0; state < kShape.state_count; state += kBatchRowCount) {
      writer->add_rows(kBatchRowCount, [](StateId first_state, DenseRows& rows) {
        std::ranges::fill(rows.labels, 0);
        std::uint64_t counter = std::uint64_t{first_state} * kShape.symbol_count;
        for (StateId& target : rows.targets) target = mix_bits(counter++) % kShape.state_count;
      });
    }
    result.digest = writer->commit_file();
    parts = open_parts({&input_path, 1});
    read_input_segments(parts[0], {kThreadCount},
                        [&](InputSegment segment) { segments.push_back(std::move(segment)); });
    for (const InputSegment& segment : segments) {
      std::ranges::transform(parse_segment({nullptr, segment.content}), std::back_inserter(pieces),
                             attach_digest);
    }
    ON_CALL(service, read_result)
        .WillByDefault([&](Unused, Unused, Unused, StateNumber first_state, Unused, Unused) {
          return std::vector{*std::ranges::find_if(pieces, [&](const ResultPiece& piece) {
            return piece.first_state + piece.row_count > first_state;
          })};
        });
  }

  void run_download(const std::string& part_selector = "0/1") {
    ApiClient download_client(cluster.get_config());  // A failed download aborts its client.
    download_result(download_client, result,
                    {.output_path = output_path,
                     .state_map_path = state_map_path,
                     .part_selector = part_selector,
                     .thread_count = kThreadCount},
                    ignore_progress);
  }

  TemporaryDirectory directory;
  std::string input_path = directory.get_path() / "input.dfa";
  std::string output_path = directory.get_path() / "output.dfa";
  std::string state_map_path;
  JobResult result{.name = "job", .job_id = kJobId, .shape = kShape};
  std::vector<Part> parts;
  std::vector<InputSegment> segments;
  std::vector<ResultPiece> pieces;
  MockCluster cluster{1};
  MockJobService& service = cluster.get_service(0);
  ApiClient client{cluster.get_config()};
};

TEST_F(TransferTest, ResumedUploadSkipsOnlySegmentsWithAMatchingReceipt) {
  ASSERT_GE(segments.size(), 3);
  SegmentReceipt receipt_of_other_rows = make_receipt(segments[0].content);
  ++receipt_of_other_rows.hash.words[1];
  ON_CALL(service, begin_upload)
      .WillByDefault(Return(UploadSession{
          kJobId, false, {receipt_of_other_rows, make_receipt(segments[1].content)}, kHashKey}));
  ON_CALL(service, store_segment).WillByDefault([](Unused, Unused, Unused, Unused, const Bytes& segment) {
    return make_receipt(segment);
  });
  std::vector<nlohmann::json> expected_receipts;
  expected_receipts.reserve(segments.size());
  for (const InputSegment& segment : segments) expected_receipts.emplace_back(make_receipt(segment.content));
  EXPECT_CALL(service, finish_parts)
      .Times(testing::AtLeast(1))
      .WillRepeatedly([&](Unused, Unused, std::span<const FinishedPart> finished) {
        const std::vector<nlohmann::json> receipts(finished[0].receipts.begin(), finished[0].receipts.end());
        EXPECT_TRUE(std::ranges::is_permutation(receipts, expected_receipts));
      });

  EXPECT_EQ(upload_parts(client, "job", parts, {kThreadCount}, ignore_progress).skipped_bytes,
            segments[1].content.size());
}

TEST_F(TransferTest, UploadSendsUnreadableSegmentsAgain) {
  std::atomic<unsigned> lost_upload_count = 0;
  std::atomic<std::size_t> stored_count = 0;
  ON_CALL(service, begin_upload).WillByDefault(Return(UploadSession{kJobId, false, {}, kHashKey}));
  ON_CALL(service, store_segment).WillByDefault([&](Unused, Unused, Unused, Unused, const Bytes& segment) {
    ++stored_count;
    return make_receipt(segment);
  });
  ON_CALL(service, finish_parts).WillByDefault([&](Unused, Unused, Unused) {
    if (stored_count <= lost_upload_count * segments.size())
      throw HttpError(http_status::kGone, "a segment is unreadable");
  });
  const auto run_upload = [&](unsigned loss_count) {
    lost_upload_count = loss_count;
    stored_count = 0;
    upload_parts(client, "job", parts, {kThreadCount}, ignore_progress);
  };

  EXPECT_NO_THROW(run_upload(1));
  EXPECT_THROW(run_upload(1000), HttpError);
  EXPECT_GE(stored_count, (1 + ResendPolicy::kMaxResendCount) * segments.size());
}

TEST_F(TransferTest, DownloadRestoresTheFile) {
  run_download();
  EXPECT_TRUE(read_file(output_path) == read_file(input_path));
}

TEST_F(TransferTest, DownloadOfWrongRowsLeavesNoFile) {
  std::swap(pieces[3].encoded, pieces[4].encoded);
  EXPECT_THROW(run_download(), CorruptDataError);
  EXPECT_FALSE(std::filesystem::exists(output_path));
}

TEST_F(TransferTest, PartDownloadChecksInnerAndBoundaryPieces) {
  const StateRange range = select_part_range("1/9", kShape.state_count);
  for (const StateId state :
       {range.first_state, range.first_state + range.row_count / 2, range.get_end_state() - 1}) {
    ResultPiece& piece = pieces[state / pieces[0].row_count];
    std::swap(pieces[0].encoded, piece.encoded);
    EXPECT_THROW(run_download("1/9"), CorruptDataError);
    EXPECT_FALSE(std::filesystem::exists(output_path));
    std::swap(pieces[0].encoded, piece.encoded);
  }
  EXPECT_NO_THROW(run_download("1/9"));
  EXPECT_NO_THROW(run_download("1/1000"));
}

TEST_F(TransferTest, DownloadOfWrongStateMapLeavesNoFile) {
  const Buffer<StateId> state_map = {0, 1, kNoState};
  const Bytes encoded = encode_records(std::as_bytes(std::span(state_map)), 1);
  const Piece entries{0, 3, {nullptr, encoded}};
  ResultPiece piece{entries, digest_state_map(0, Buffer<StateId>{0, 1, 1})};
  ON_CALL(service,
          read_result(testing::_, testing::_, ResultDataset::kStateMap, testing::_, testing::_, testing::_))
      .WillByDefault([&] { return std::vector{piece}; });
  result.input_state_count = state_map.size();
  state_map_path = directory.get_path() / "output.map";
  EXPECT_THROW(run_download(), CorruptDataError);
  EXPECT_FALSE(std::filesystem::exists(output_path) || std::filesystem::exists(state_map_path));
  piece.digest = digest_state_map(0, state_map);
  EXPECT_NO_THROW(run_download());
}

TEST_F(TransferTest, DownloadWithAMissingPieceLeavesNoFile) {
  pieces.erase(pieces.begin() + 3);
  EXPECT_THROW(run_download(), CorruptDataError);
  EXPECT_FALSE(std::filesystem::exists(output_path));
}

TEST(ResultPiecesTest, DetectsEveryChangedByteAndTruncation) {
  const Piece rows{.first_state = 5, .row_count = 2, .encoded = {nullptr, view_as_bytes("rows")}};
  const ResultPiece piece{rows, 9};
  const Bytes encoded = encode_result_pieces({&piece, 1});
  EXPECT_EQ(view_as_text(decode_result_pieces(encoded).at(0).encoded.bytes), "rows");
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    Bytes changed = encoded;
    changed[index] ^= std::byte{1};
    EXPECT_THROW(decode_result_pieces(changed), CorruptDataError);
    EXPECT_THROW(decode_result_pieces(Bytes(ByteSpan(encoded).first(index))), CorruptDataError);
  }
}

}  // namespace
}  // namespace dfamin
