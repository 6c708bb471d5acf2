// Minimizes a part file, or a directory of parts, with the dfamin library.
#include <dfamin/minimize.h>
#include <dfamin/parts.h>

#include <cinttypes>
#include <cstdio>

int main(int argc, char** argv) {
  if (argc != 3) {
    std::fprintf(stderr, "usage: minimize_file INPUT OUTPUT\n");
    return 2;
  }
  try {
    dfamin::MinimizeSettings settings;
    settings.report_progress = [last_phase =
                                    std::string_view()](const dfamin::MinimizeProgress& progress) mutable {
      if (progress.phase != last_phase)
        std::fprintf(stderr, "phase: %s\n", std::string(progress.phase).c_str());
      last_phase = progress.phase;
    };
    const dfamin::MinimizeResult result =
        dfamin::minimize_table(dfamin::read_table_files({argv[1]}), settings);
    dfamin::write_table_file(argv[2], result.table);
    std::printf("minimal_state_count: %" PRIu32 "\ndigest: %016" PRIx64 "\n", result.table.shape.state_count,
                result.digest);
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "minimize_file: %s\n", error.what());
    return dynamic_cast<const dfamin::InputError*>(&error) != nullptr ? 2 : 1;
  }
}
