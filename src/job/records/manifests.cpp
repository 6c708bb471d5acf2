#include "job/records/manifests.h"

#include "automaton/stored_numbers.h"
#include "base/format_version.h"
#include "base/trailing_bytes.h"
#include "job/records/checkpoint_store.h"

// Version 1 of both manifests has the same fields as version 2, surrounded by the unused fields of a
// checkpoint. Version 3 has them with 64-bit state numbers, and is written only if those are needed.
// Version 4 of the result manifest adds the indexes of the tables to version 3.

namespace dfamin {
namespace {

constexpr FormatVersion kInputFormat{"input manifest", 3, 1};
constexpr FormatVersion kResultFormat{"result manifest", 4, 1};
constexpr FormatVersion kMappingFormat{"mapping manifest", 1};
constexpr std::uint32_t kId32Version = 2;
constexpr std::uint32_t kId64Version = 3;
constexpr std::size_t kVersion1ResultPadding = 148;

IdWidth get_version_width(std::uint32_t version) {
  return version <= kId32Version ? IdWidth::k32 : IdWidth::k64;
}

}  // namespace

SegmentRef write_input_manifest(SegmentStore& store, const InputManifest& manifest, Retention retention) {
  ByteWriter writer;
  const IdWidth width = get_id_width(manifest.automaton.shape.state_count);
  writer.write_value(width == IdWidth::k32 ? kId32Version : kInputFormat.current);
  write_shape(writer, manifest.automaton.shape, width);
  write_dataset(writer, manifest.automaton.rows, width);
  writer.write_value(manifest.checksum);
  return SliceWriter(store, retention).write_slices(writer.take_bytes());
}

SegmentRef write_result_manifest(SegmentStore& store, const ResultManifest& manifest) {
  ByteWriter writer;
  // The state map has an entry for each input state, so no output state is higher.
  IdWidth width = manifest.has_table_indexes() ? IdWidth::k64 : IdWidth::k32;
  for (const DatasetSegment& segment : manifest.state_map_index)
    width = get_id_width(segment.end_state, width);
  const std::uint32_t version = width == IdWidth::k32 ? kId32Version : kId64Version;
  writer.write_value(manifest.has_table_indexes() ? kResultFormat.current : version);
  writer.write_value(manifest.digest);
  write_dataset(writer, manifest.row_index, width);
  write_dataset(writer, manifest.state_map_index, width);
  if (manifest.has_table_indexes()) {
    write_dataset(writer, manifest.state_id_index, width);
    write_dataset(writer, manifest.label_table_index, width);
  }
  return SliceWriter(store, Retention::kResult).write_slices(writer.take_bytes());
}

SegmentRef write_mapping_manifest(SegmentStore& store, const StoredMapping& mapping) {
  ByteWriter writer;
  writer.write_value(kMappingFormat.current);
  writer.write_value(mapping.id_count);
  writer.write_value(mapping.label_count);
  for (const Dataset* dataset : {&mapping.state_ids, &mapping.label_table, &mapping.repetitions})
    write_dataset(writer, *dataset, IdWidth::k64);
  return SliceWriter(store, Retention::kResult).write_slices(writer.take_bytes());
}

StoredMapping read_mapping_manifest(SegmentStore& store, const SegmentRef& segment) {
  const Bytes encoded = read_slices(store, segment);
  ByteReader reader(encoded);
  kMappingFormat.require_readable(reader.read_value<std::uint32_t>());
  StoredMapping mapping{reader.read_value<StateNumber>(), reader.read_value<std::uint64_t>(),
                        read_dataset(reader, IdWidth::k64), read_dataset(reader, IdWidth::k64),
                        read_dataset(reader, IdWidth::k64)};
  reject_trailing_bytes(reader, kMappingFormat.name);
  return mapping;
}

InputManifest read_input_manifest(SegmentStore& store, const SegmentRef& segment) {
  const Bytes encoded = read_slices(store, segment);
  ByteReader reader(encoded);
  const std::uint32_t version = kInputFormat.require_readable(reader.read_value<std::uint32_t>());
  const IdWidth width = get_version_width(version);
  InputManifest manifest{{read_shape(reader, width), read_dataset(reader, width)},
                         reader.read_value<std::uint64_t>()};
  if (version > 1) reject_trailing_bytes(reader, kInputFormat.name);
  return manifest;
}

ResultManifest read_result_manifest(SegmentStore& store, const SegmentRef& segment) {
  const Bytes encoded = read_slices(store, segment);
  ByteReader reader(encoded);
  const std::uint32_t version = kResultFormat.require_readable(reader.read_value<std::uint32_t>());
  if (version == 1) reader.read_bytes(kVersion1ResultPadding);
  const IdWidth width = get_version_width(version);
  ResultManifest manifest{reader.read_value<std::uint64_t>(), read_dataset(reader, width),
                          read_dataset(reader, width)};
  if (version > kId64Version) {
    manifest.state_id_index = read_dataset(reader, width);
    manifest.label_table_index = read_dataset(reader, width);
  }
  if (version > 1) reject_trailing_bytes(reader, kResultFormat.name);
  return manifest;
}

}  // namespace dfamin
