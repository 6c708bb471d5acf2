dfamin_add_test(generate
  SOURCES generator_test.cpp ids_family_test.cpp
  LIBRARIES dfamin_generate dfamin_statistics
)
