#pragma once

#include <algorithm>
#include <cassert>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <initializer_list>
#include <new>
#include <span>
#include <type_traits>
#include <utility>

#include "base/errors.h"

namespace dfamin {

/// A growable array of trivially copyable elements. It differs from std::vector in two ways that bulk data
/// needs: new elements are left uninitialized, and `reinterpret_as` changes the element type without a
/// copy, so that records become a message and a message becomes records.
template <typename T>
class Buffer {
  static_assert(std::is_trivially_copyable_v<T> && alignof(T) <= alignof(std::max_align_t));

 public:
  using value_type = T;
  using iterator = T*;
  using const_iterator = const T*;

  Buffer() = default;
  explicit Buffer(std::size_t size) { resize(size); }
  Buffer(std::size_t size, const T& value) { assign(size, value); }
  explicit Buffer(std::span<const T> values) { append(values); }
  Buffer(std::initializer_list<T> values) { append({values.begin(), values.size()}); }
  Buffer(const Buffer& other) { append(other); }
  Buffer(Buffer&& other) noexcept { swap(other); }
  // With one noexcept operator that takes a value, GCC makes the copy assignment of an enclosing class
  // noexcept.
  Buffer& operator=(const Buffer& other) {
    if (this != &other) Buffer(other).swap(*this);
    return *this;
  }
  Buffer& operator=(Buffer&& other) noexcept {
    Buffer(std::move(other)).swap(*this);
    return *this;
  }
  ~Buffer() { std::free(begin_); }

  T* data() { return begin_; }
  const T* data() const { return begin_; }
  T* begin() { return begin_; }
  const T* begin() const { return begin_; }
  T* end() { return end_; }
  const T* end() const { return end_; }
  std::size_t size() const { return end_ - begin_; }
  std::size_t capacity() const { return limit_ - begin_; }
  bool empty() const { return begin_ == end_; }
  T& back() { return (*this)[size() - 1]; }
  const T& back() const { return (*this)[size() - 1]; }
  T& operator[](std::size_t index) {
    assert(index < size());
    return begin_[index];
  }
  const T& operator[](std::size_t index) const {
    assert(index < size());
    return begin_[index];
  }
  bool operator==(const Buffer& other) const {
    return std::equal(begin(), end(), other.begin(), other.end());
  }

  void clear() { end_ = begin_; }
  void reserve(std::size_t new_capacity) {
    if (new_capacity > capacity()) reallocate(new_capacity);
  }
  void shrink_to_fit() {
    if (empty()) *this = {};
    if (size() != capacity()) reallocate(size());
  }
  void resize(std::size_t new_size) {
    if (new_size > capacity()) reallocate(std::max(new_size, 2 * size()));
    end_ = begin_ + new_size;
  }
  void assign(std::size_t new_size, T value) {
    clear();
    resize(new_size);
    std::fill(begin_, end_, value);
  }
  void push_back(T value) {
    if (end_ == limit_) reallocate(std::max<std::size_t>(2 * size(), 16));
    *end_++ = value;
  }
  /// Requires that `values` does not point into this buffer.
  void append(std::span<const T> values) {
    if (values.empty()) return;
    resize(size() + values.size());
    std::memcpy(end_ - values.size(), values.data(), values.size_bytes());
  }
  void swap(Buffer& other) noexcept {
    std::swap(begin_, other.begin_);
    std::swap(end_, other.end_);
    std::swap(limit_, other.limit_);
  }

  /// Moves the bytes into a buffer of `U`. Throws CorruptDataError unless they are a whole number of `U`.
  template <typename U>
  Buffer<U> reinterpret_as() && {
    if (size() * sizeof(T) % sizeof(U) != 0) {
      throw CorruptDataError("buffer size is not a multiple of the record size");
    }
    Buffer<U> result;
    result.begin_ = reinterpret_cast<U*>(begin_);
    result.end_ = reinterpret_cast<U*>(end_);
    result.limit_ = result.begin_ + capacity() * sizeof(T) / sizeof(U);
    begin_ = end_ = limit_ = nullptr;
    return result;
  }

 private:
  template <typename U>
  friend class Buffer;

  [[gnu::noinline]] void reallocate(std::size_t new_capacity) {
    const std::size_t old_size = size();
    void* memory = reallocarray(begin_, new_capacity, sizeof(T));
    if (memory == nullptr) throw std::bad_alloc();
    begin_ = static_cast<T*>(memory);
    end_ = begin_ + old_size;
    limit_ = begin_ + new_capacity;
  }

  T* begin_ = nullptr;
  T* end_ = nullptr;
  T* limit_ = nullptr;
};

using Bytes = Buffer<std::byte>;
using ByteSpan = std::span<const std::byte>;

}  // namespace dfamin
