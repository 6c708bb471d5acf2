#include "etcd/supervisor/etcd_command.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using testing::Contains;
using testing::HasSubstr;

std::vector<std::string> make_command(const std::string& version_line) {
  const TemporaryDirectory directory;
  const std::filesystem::path program = directory.get_path() / "mock etcd";
  write_file_atomically(program, "#!/bin/sh\necho '" + version_line + "'\necho 'Go Version: go1.19.8'\n");
  std::filesystem::permissions(program, std::filesystem::perms::owner_all);
  const NodeConfig config;
  return make_etcd_command(find_etcd_program(program), config);
}

TEST(EtcdCommandTest, ChoosesFlagsByTheVersion) {
  for (const std::string version : {"3.4.21", "3.4.23", "3.5.6", "3.5.30"}) {
    EXPECT_THAT(make_command("etcd Version: " + version),
                Contains("--experimental-peer-skip-client-san-verification"));
  }
  for (const std::string version : {"3.6.0", "3.7.0-rc.1", "3.10.2"}) {
    const std::vector<std::string> command = make_command("etcd Version: " + version);
    EXPECT_THAT(command, Contains("--peer-skip-client-san-verification"));
    EXPECT_THAT(command, testing::Not(Contains(HasSubstr("--experimental"))));
  }
}

TEST(EtcdCommandTest, RejectsUnusableProgramsWithTheirOutput) {
  for (const char* line :
       {"etcd Version: 3.4.20", "etcd Version: 3.3.15", "etcd Version: 2.3.8", "etcd Version: 3.5.0",
        "etcd Version: 3.5.0-beta.4", "etcd Version: 3.5.5", "etcd Version: 4.5.0", "usage", ""})
    EXPECT_THAT([&] { make_command(line); }, testing::ThrowsMessage<InvalidInputError>(HasSubstr(line)));
}

}  // namespace
}  // namespace dfamin
