cmake_minimum_required(VERSION 3.25)
project(minimize_file LANGUAGES CXX)

find_package(dfamin REQUIRED)

add_executable(minimize_file minimize_file.cpp)
target_link_libraries(minimize_file PRIVATE dfamin::dfamin)
