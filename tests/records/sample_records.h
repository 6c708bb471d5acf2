#pragma once

#include "records/record_store.h"

namespace dfamin {

/// Every kind of change, with every field set. The golden file has them, so they must stay as they are.
inline RecordChanges make_sample_changes() {
  constexpr Generation kGeneration{1, 2};
  const JobHeader header{3, kGeneration, RecordStage::kEnded, "job", 4, 5, 6, true, 7};
  const JobHeader demoted_header{.id = 21, .name = "demoted"};
  const JobHeader tombstone{18, kGeneration, RecordStage::kDeleted, "", 19};
  const ClusterRecord first_record{kGeneration, 15, {{"node/0", "a"}, {"pending/1", "b"}}};
  const ClusterRecord second_record{kGeneration, 16, {{"node/1", "c"}}};
  const MemberChanges member_changes{9, {10, 11}, 8, {1, 1}};
  return {JobChange{{demoted_header, {{kHeadKey, {1, "head"}}}}, true},
          Demotion{},
          MemberList{kGeneration, {0, 1, 2}, {0}, member_changes},
          PlacementRecord{kGeneration, {{12, 13}, {7, 14}}, "log"},
          ClusterChange{first_record},
          ClusterChange{second_record, {"pending/1"}},
          JobChange{{header, {{kHeadKey, {4, "head"}}, {"part/1", {2, "rows"}}}}, true},
          JobChange{{header, {{"progress", {17, "round"}}}}},
          JobChange{{tombstone}, true}};
}

/// Saves each sample change by itself. Returns the digests of the records before and after each.
inline std::vector<std::uint64_t> save_sample_changes(RecordLog& log) {
  StoreContent content = log.load_content();
  content.state = {{20, 22}, true};
  std::vector digests{content.records.get_digest()};
  for (const RecordChange& change : make_sample_changes()) {
    content.records.apply_change(change);
    log.save_content(content, {change});
    digests.push_back(content.records.get_digest());
  }
  return digests;
}

}  // namespace dfamin
