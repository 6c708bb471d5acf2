dfamin_add_module(dfamin_automaton absl::flat_hash_map)
