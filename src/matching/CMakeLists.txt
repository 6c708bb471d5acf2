dfamin_add_module(dfamin_automaton absl::flat_hash_map absl::flat_hash_set)
