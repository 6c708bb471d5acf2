#include "job/records/manifests.h"

#include "base/format_version.h"
#include "job/records/checkpoint_store.h"

// Version 1 of both manifests has the same fields as version 2, surrounded by the unused fields of a
// checkpoint.

namespace dfamin {
namespace {

constexpr FormatVersion kInputFormat{"input manifest", 2, 1};
constexpr FormatVersion kResultFormat{"result manifest", 2, 1};
constexpr std::size_t kVersion1ResultPadding = 148;

}  // namespace

SegmentRef write_input_manifest(SegmentStore& store, const InputManifest& manifest) {
  ByteWriter writer;
  writer.write_value(kInputFormat.current);
  writer.write_value(manifest.automaton.shape);
  writer.write_array(manifest.automaton.rows);
  writer.write_value(manifest.checksum);
  return SliceWriter(store, Retention::kInput).write_slices(writer.take_bytes());
}

SegmentRef write_result_manifest(SegmentStore& store, const ResultManifest& manifest) {
  ByteWriter writer;
  writer.write_value(kResultFormat.current);
  writer.write_value(manifest.digest);
  writer.write_array(manifest.row_index);
  writer.write_array(manifest.state_map_index);
  return SliceWriter(store, Retention::kResult).write_slices(writer.take_bytes());
}

InputManifest read_input_manifest(SegmentStore& store, const SegmentRef& segment) {
  const Bytes encoded = read_slices(store, segment);
  ByteReader reader(encoded);
  kInputFormat.require_readable(reader.read_value<std::uint32_t>());
  return {{reader.read_value<Shape>(), reader.read_array<Dataset>()}, reader.read_value<std::uint64_t>()};
}

ResultManifest read_result_manifest(SegmentStore& store, const SegmentRef& segment) {
  const Bytes encoded = read_slices(store, segment);
  ByteReader reader(encoded);
  if (kResultFormat.require_readable(reader.read_value<std::uint32_t>()) == 1) {
    reader.read_bytes(kVersion1ResultPadding);
  }
  return {reader.read_value<std::uint64_t>(), reader.read_array<Dataset>(), reader.read_array<Dataset>()};
}

}  // namespace dfamin
