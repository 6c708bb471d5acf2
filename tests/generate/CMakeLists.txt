dfamin_add_test(generate
  SOURCES generator_test.cpp ids_family_test.cpp
  LIBRARIES dfamin_generate dfamin_statistics
)

# For tests/integration/jobs/test_admitted_shapes.py.
add_executable(write_shape write_shape.cpp)
target_link_libraries(write_shape PRIVATE dfamin_base)
