dfamin_add_module(dfamin_automaton absl::function_ref absl::hash)
