dfamin_add_test(refine SOURCES numbering_test.cpp sort_test.cpp spill_store_test.cpp state_map_test.cpp
  sweep_split_test.cpp
  LIBRARIES dfamin_refine)
