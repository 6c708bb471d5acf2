#include "records/record_encoding.h"

#include <fmt/core.h>

namespace dfamin {
namespace {

template <typename Value, typename Expected>
concept IsQualified = std::same_as<std::remove_const_t<Value>, Expected>;

// The stored fields of each type, in their order in the file.
auto tie_fields(IsQualified<Generation> auto& value) { return std::tie(value.counter, value.nonce); }
auto tie_fields(IsQualified<StoreState> auto& value) { return std::tie(value.promise, value.is_complete); }
auto tie_fields(IsQualified<StoredValue> auto& value) { return std::tie(value.revision, value.value); }
auto tie_fields(IsQualified<JobHeader> auto& value) {
  return std::tie(value.id, value.generation, value.stage, value.name, value.revision, value.end_id,
                  value.end_revision, value.has_result, value.placement_digest, value.keeps_fragments);
}
auto tie_fields(IsQualified<JobChange> auto& value) {
  return std::tie(value.job.header, value.job.entries, value.erases_other_entries);
}
auto tie_fields(IsQualified<MemberList> auto& value) {
  return std::tie(value.generation, value.members, value.previous_members, value.changes.next_id,
                  value.changes.count, value.changes.ids, value.changes.settled_generation,
                  value.changes.node_id_count, value.changes.migration_revision);
}
auto tie_fields(IsQualified<PlacementVersion> auto& value) { return std::tie(value.digest, value.revision); }
auto tie_fields(IsQualified<PlacementRecord> auto& value) {
  return std::tie(value.generation, value.versions, value.encoded_log);
}
auto tie_fields(IsQualified<ClusterChange> auto& value) {
  return std::tie(value.record.generation, value.record.revision, value.record.entries, value.deleted_keys);
}
auto tie_fields(IsQualified<Demotion> auto& /*value*/) { return std::tie(); }
template <typename First, typename Second>
auto tie_fields(const std::pair<First, Second>& value) {
  return std::tie(value.first, value.second);
}

template <typename Value>
void write_field(ByteWriter& writer, const Value& value) {
  if constexpr (std::is_scalar_v<Value>) {
    writer.write_value(value);
  } else if constexpr (std::is_same_v<Value, std::string>) {
    writer.write_array(value);
  } else if constexpr (std::ranges::range<Value>) {
    writer.write_value<std::uint64_t>(value.size());
    for (const auto& element : value) write_field(writer, element);
  } else {
    std::apply([&](const auto&... fields) { (write_field(writer, fields), ...); }, tie_fields(value));
  }
}

std::uint8_t read_tag(ByteReader& reader, std::size_t max_tag) {
  const auto tag = reader.read_value<std::uint8_t>();
  if (tag > max_tag) throw CorruptDataError(fmt::format("a tag is {}, expected at most {}", tag, max_tag));
  return tag;
}

template <typename Value>
Value read_field(ByteReader& reader) {
  Value value{};
  if constexpr (std::is_same_v<Value, bool>) {
    value = read_tag(reader, 1) != 0;
  } else if constexpr (std::is_same_v<Value, RecordStage>) {
    value = static_cast<RecordStage>(read_tag(reader, static_cast<std::size_t>(RecordStage::kDeleted)));
  } else if constexpr (std::is_scalar_v<Value>) {
    value = reader.read_value<Value>();
  } else if constexpr (std::is_same_v<Value, std::string>) {
    value = reader.read_array<std::string>();
  } else if constexpr (requires { typename Value::mapped_type; }) {
    for (auto count = reader.read_value<std::uint64_t>(); count > 0; --count) {
      auto key = read_field<typename Value::key_type>(reader);
      value.emplace_hint(value.end(), std::move(key), read_field<typename Value::mapped_type>(reader));
    }
  } else if constexpr (std::ranges::range<Value>) {
    for (auto count = reader.read_value<std::uint64_t>(); count > 0; --count)
      value.insert(value.end(), read_field<typename Value::value_type>(reader));
  } else {
    std::apply([&]<typename... Fields>(Fields&... fields) { ((fields = read_field<Fields>(reader)), ...); },
               tie_fields(value));
  }
  return value;
}

template <std::size_t kIndex = 0>
RecordChange read_alternative(ByteReader& reader, std::size_t index) {
  if constexpr (kIndex + 1 < std::variant_size_v<RecordChange>) {
    if (index != kIndex) return read_alternative<kIndex + 1>(reader, index);
  }
  return read_field<std::variant_alternative_t<kIndex, RecordChange>>(reader);
}

}  // namespace

void write_store_state(ByteWriter& writer, const StoreState& state) { write_field(writer, state); }

void write_record_change(ByteWriter& writer, const RecordChange& change) {
  writer.write_value(static_cast<std::uint8_t>(change.index()));
  std::visit([&](const auto& alternative) { write_field(writer, alternative); }, change);
}

StoreState read_store_state(ByteReader& reader) { return read_field<StoreState>(reader); }

RecordChange read_record_change(ByteReader& reader) {
  return read_alternative(reader, read_tag(reader, std::variant_size_v<RecordChange> - 1));
}

}  // namespace dfamin
