// Each function adds subcommands whose callbacks throw on failure. main() turns exceptions into exit codes.
#pragma once

namespace CLI {
class App;
}

namespace dfamin {

// One declaration per file of this directory, for example: void add_info_command(CLI::App& app);

}  // namespace dfamin
