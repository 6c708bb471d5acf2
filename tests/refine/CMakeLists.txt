dfamin_add_test(refine SOURCES batch_policy_test.cpp numbering_test.cpp sort_test.cpp
  LIBRARIES dfamin_refine)
