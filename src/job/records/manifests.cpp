#include "job/records/manifests.h"

#include "automaton/stored_numbers.h"
#include "base/format_version.h"
#include "job/records/checkpoint_store.h"

// Version 1 of both manifests has the same fields as version 2, surrounded by the unused fields of a
// checkpoint. Version 3 has them with 64-bit state numbers, and is written only if those are needed.

namespace dfamin {
namespace {

constexpr FormatVersion kInputFormat{"input manifest", 3, 1};
constexpr FormatVersion kResultFormat{"result manifest", 3, 1};
constexpr FormatVersion kMappingFormat{"mapping manifest", 1};
constexpr std::uint32_t kId32Version = 2;
constexpr std::size_t kVersion1ResultPadding = 148;

IdWidth get_version_width(std::uint32_t version) {
  return version <= kId32Version ? IdWidth::k32 : IdWidth::k64;
}

}  // namespace

SegmentRef write_input_manifest(SegmentStore& store, const InputManifest& manifest) {
  ByteWriter writer;
  const IdWidth width = get_id_width(manifest.automaton.shape.state_count);
  writer.write_value(width == IdWidth::k32 ? kId32Version : kInputFormat.current);
  write_shape(writer, manifest.automaton.shape, width);
  write_dataset(writer, manifest.automaton.rows, width);
  writer.write_value(manifest.checksum);
  return SliceWriter(store, Retention::kInput).write_slices(writer.take_bytes());
}

SegmentRef write_result_manifest(SegmentStore& store, const ResultManifest& manifest) {
  ByteWriter writer;
  // The state map has an entry for each input state, so no output state is higher.
  IdWidth width = IdWidth::k32;
  for (const DatasetSegment& segment : manifest.state_map_index)
    width = get_id_width(segment.end_state, width);
  writer.write_value(width == IdWidth::k32 ? kId32Version : kResultFormat.current);
  writer.write_value(manifest.digest);
  write_dataset(writer, manifest.row_index, width);
  write_dataset(writer, manifest.state_map_index, width);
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
  return {reader.read_value<StateNumber>(), reader.read_value<std::uint64_t>(),
          read_dataset(reader, IdWidth::k64), read_dataset(reader, IdWidth::k64),
          read_dataset(reader, IdWidth::k64)};
}

InputManifest read_input_manifest(SegmentStore& store, const SegmentRef& segment) {
  const Bytes encoded = read_slices(store, segment);
  ByteReader reader(encoded);
  const IdWidth width = get_version_width(kInputFormat.require_readable(reader.read_value<std::uint32_t>()));
  return {{read_shape(reader, width), read_dataset(reader, width)}, reader.read_value<std::uint64_t>()};
}

ResultManifest read_result_manifest(SegmentStore& store, const SegmentRef& segment) {
  const Bytes encoded = read_slices(store, segment);
  ByteReader reader(encoded);
  const std::uint32_t version = kResultFormat.require_readable(reader.read_value<std::uint32_t>());
  if (version == 1) reader.read_bytes(kVersion1ResultPadding);
  const IdWidth width = get_version_width(version);
  return {reader.read_value<std::uint64_t>(), read_dataset(reader, width), read_dataset(reader, width)};
}

}  // namespace dfamin
