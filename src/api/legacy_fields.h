// Release 0.4.0 requires these fields in the messages of check_parts. The values make it announce no upload.
#pragma once

#include "api/upload_types.h"

namespace dfamin {

inline nlohmann::json add_legacy_fields(const PartCheck& check) {
  nlohmann::json fields = check;
  fields["revision"] = 0;
  for (const char* name : {"upload_id", "first_state", "end_state", "range_hash", "path_hash"})
    fields["scope"][name] = 0;
  for (const char* name : {"has_symbol_names", "may_be_att_text"}) fields["scope"][name] = false;
  return fields;
}

inline nlohmann::json remove_legacy_fields(nlohmann::json check) {
  if (!check.is_object()) return check;
  for (const char* name : {"revision", "scope"}) check.erase(name);
  return check;
}

inline nlohmann::json add_legacy_fields(const PartCheckResult& result) {
  nlohmann::json fields = result;
  fields.update({{"revision", 0}, {"is_outdated", false}});
  return fields;
}

}  // namespace dfamin
