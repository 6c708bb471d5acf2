#include "base/program_version.h"

namespace dfamin {

std::string get_program_version() { return DFAMIN_VERSION; }

}  // namespace dfamin
