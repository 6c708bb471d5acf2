dfamin_add_test(refine SOURCES numbering_test.cpp LIBRARIES dfamin_refine)
